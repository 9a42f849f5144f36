# Does the second standby need to simulate?

Superseded by [state frames](state-frames.md).

## Problem

With three simulating replicas, a game that costs 2 ms per tick costs 6 ms. The second standby exists
for the tail and for the second disk, and neither needs the game's state.

## Designs

**Both simulate.** Either can lead at once, and both verify the primary.

**The second stores frames and checkpoints.** The open questions were how it gets checkpoints and how it
knows the seats.

| Variant | Verdict |
| --- | --- |
| The primary streams checkpoints, and the standby applies seat changes without the game | Needs new replication messages and a second way to apply a frame. Not built. |
| The standby defers simulation, and twice a second jumps to a state that it fetches | Built. To the replication protocol it is a standby that lags by half a second, which was already allowed. Any failure falls back to simulating. |

The backlog is at most 45 ticks, or 90 ms of a 2 ms game. It starts after two silent ticks, so most of it
overlaps the 100 ms failure timeout. A takeover prefers the first standby anyway, unless its log is longer.

## Measurements

`scenarios/heavy_game.toml`: 5 nodes, 5 matches of 16 players, one primary killed. One binary with the
threshold forced either way, alternating, seeds 1 / 2 / 3. The machine was loaded, and nodes with so few
matches have a high fixed cost per tick, so only the differences mean much.

| Real processes | Second standby | CPU per match tick, us | Failover gap p50, ms | Gap p99, ms | View lag over the floor, p99.9, ms |
| --- | --- | --- | --- | --- | --- |
| no extra cost | simulates | 2109 / 1772 / 2044 | 112 / 112 / 112 | 176 / 154 / 145 | 3.8 / -1.1 / 3.6 |
| | passive | 1730 / 1895 / 1744 | 111 / 112 / 110 | 154 / 147 / 152 | 0.5 / 4.2 / 1.7 |
| 1 ms | simulates | 4760 / 4875 / 5057 | 118 / 120 / 150 | 168 / 154 / 203 | 0.2 / 2.2 / 6.2 |
| | passive | 3583 / 3819 / 3869 | 119 / 113 / 119 | 176 / 154 / 159 | 5.9 / 3.1 / 4.6 |
| 2 ms | simulates | 7867 / 7904 / 7961 | 132 / 126 / 132 | 174 / 153 / 173 | 1.2 / 6.0 / 4.3 |
| | passive | 5841 / 5964 / 5920 | 132 / 132 / 138 | 187 / 159 / 160 | 8.6 / 9.0 / 6.0 |

| Simulated, gap p99 in ms | Simulates | Passive |
| --- | --- | --- |
| no extra cost | 155 / 174 / 151 | 159 / 174 / 158 |
| 1 ms | 153 / 187 / 201 | 160 / 194 / 215 |
| 2 ms | 166 / 201 / 215 | 166 / 187 / 215 |

No run had a violation or a snapshot without a baseline. A sweep of 1,500 seeds with every second standby
forced passive had one failure (seed 995, a second with 18 snapshots), which also occurs without it.

## Choice

Passive standbys save a quarter of all CPU at 1 and 2 ms, and the failover gap does not move beyond the
noise. They are not free. At 2 ms the real p99.9 view lag was 2 to 7 ms higher in all three runs; the
simulator does not show this, and the cause was not isolated. Only one standby verifies the primary's
hashes, and the compressed state crosses the network twice a second.

For the arena itself the CPU difference is within the noise, so those costs buy nothing. Both designs
therefore stay, and the worker's measured tick cost selects between them at 400 us. That threshold is an
estimate, about ten times what the fetches cost per tick; the break-even point was not measured.

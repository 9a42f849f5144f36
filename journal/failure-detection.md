# The failure timeout

## Problem

The failover gap is the failure timeout plus about 20 ms, and the target is 250 ms at p99 on links
that add outages of their own. A shorter timeout causes false failovers. These are safe, but each costs
the players a gap and the match a replica.

## What keeps false suspicions from becoming failovers

- Both standbys must have lost the primary, so loss on one link is not enough.
- A replica that ran more than a tenth of the timeout late waits half a timeout before it suspects
  anyone. It does so at most twice in a row, or an overloaded standby would never take over.
- A primary counts a standby's silence from the first unanswered message, not from the last answer,
  so its own delays do not count.

## False failovers against the timeout

There are no faults in these runs, so every primary change and every removal of a standby is false.
All had 10 small matches on 5 nodes, and no violation.

Real processes, on 14 cores of an AMD EPYC (Zen 5) VM, 55 s or 9.2 match-minutes per cell, one run
each. In the second column, 56 busy loops share the cores with the nodes at the same priority.

| timeout | primary changes, idle cores | primary changes, four busy loops per core | worst tick delay with busy loops |
| --- | --- | --- | --- |
| 30 ms | 0 | 47 | 388 ms |
| 50 ms | 0 | 12 | 223 ms |
| 100 ms | 0 | 0 | 97 ms |
| 200 ms | 0 | 0 | 82 ms |

Simulated, with independent loss on the links between nodes, 20 match-minutes per cell. No cell had a
primary change; the figures are standbys that were removed needlessly.

| timeout | 1% loss | 5% loss | 15% loss |
| --- | --- | --- | --- |
| 20 ms | 0 | 2 | 308 |
| 30 ms | 0 | 0 | 103 |
| 50 ms | 0 | 0 | 10 |
| 100 ms | 0 | 0 | 2 |
| 200 ms | 0 | 0 | 0 |

## Decision

The default is 100 ms, and `--failure-timeout-ms` changes it. Scheduling delay causes false
failovers; packet loss did not. At 50 ms, a starved machine had 1.3 per match-minute, and the
worst tick delay was twice as long. On idle cores 30 ms held, but 9 match-minutes without an event
only bound the rate to about 0.3 per match-minute at 95% confidence, which says little about a fleet.

## The adaptive timeout

The sections above chose the failure timeout. It is now only the upper limit of the standbys' timeout for their primary.

### Where the gap went

Simulated, 48 matches on five nodes at about 70% load, with a paused node: the gap's median was 102 ms. The standbys' timeout
was 100 ms of it. The vote, the seal and the ballot took 0.3 to 2 ms together, and the missed ticks and the first snapshots
the rest. Clients already follow the first snapshot of a higher term, and the standbys already know their addresses and
baselines. So neither the clients nor the first snapshots were changed. With 2 ms between nodes, the round trips add 12 to 15 ms.

### Detectors

Simulated, three seeds per cell. The matches have four players and a small world, and `extra_snapshot_cost_us` supplies the
load. Cells are the gap's median in ms, in steps of a client's frame. In the first three columns one node is paused, and no
detector caused more than 11 primary changes, where the node had 9 or 10 primaries. In the last two, 30 matches run while *all* nodes
lose 5% of their time in stalls with a mean of 10 ms, so every takeover is useless.

| Detector | 70% load | 1% loss, 2 ms | Saturated (50 snapshots/s) | All stall: primary changes | All stall: view lag p99.9 |
| --- | --- | --- | --- | --- | --- |
| Fixed 100 ms | 101-103 | 117 | 116-117 | 0 | 99, 103, 108 |
| Fixed 40 ms | 50-51 | 65-66 | 50-51 | 37, 76, 63 | 96, 139, 273 |
| Fixed 25 ms | 33-34 | 34-50 | 35-49 | 198, 248, 223 | 488, 450, 501 |
| Adaptive from 25 ms | 33-34 | 49-50 | 34-35 | 80, 88, 86 | 99, 101, 105 |
| **Adaptive from 40 ms** | 50-51 | 52-66 | 50-51 | 23, 36, 38 | 98, 105, 104 |

The fixed rows keep the other rules of this section. A short fixed timeout lets takeovers cause each other. The adaptive one starts at the
failure timeout for each new primary and decays over seconds, which gives the back-off without a timer of its own. The start and
the term for lateness were not measured separately. A minimum of 25 ms would save another frame, but real workers had intervals of 25 to 35 ms
between frames many times per run, and a task of 20 ms must not depose a primary. 35 ms failed that test.

### What failed

| Symptom | Cause | Change |
| --- | --- | --- |
| Real: 20 to 38 primary changes where 8 to 10 were due. Each worker slept once for 35 to 60 ms, at about the same number of matches. | The descriptors of the game processes made the kernel double the descriptor table, which waits for an RCU grace period. The first guesses were the huge-page collapser and the meter's reads of `smaps_rollup`; disabling them changed nothing. A profile showed an idle core. | The table is allocated at the start. |
| A checkpoint or a page of events on a link of 0.5 to 5 Mbit/s caused a takeover. | The burst fills the queue at once, so no earlier message is late. | The primary announces a transfer first. |
| With 60 ms between nodes, a needless takeover broke a request. | A takeover takes several round trips. | The round trip is added. The smoothed one included the encode, and cost 5 ms more than the minimum. |
| Matches returned to a stalling machine, and were taken over again: 5 or 6 changes after the fault instead of 2 (simulated, 10 matches). | It looked idle. | It counts as slow after a takeover. |
| Real `cpu_steal` had silences of over 100 ms. | The meter blocked the director between SIGSTOP and SIGCONT. | Only two samples in such runs. |

Games that are not deterministic keep the whole timeout: their takeover calls `Game::restore`, whose duration is unknown, and a needless one could cost seconds.

### Event lag at peak

A highly loaded worker sends an event with the next tick, and spaces its fsyncs by 12 ms. Holding the tick's snapshots for the save, with
fsyncs every 4 ms, lowered event lag at p99 from 84-87 to 74-75 ms (simulated). On real processes it fell from 92 to 82 ms, but the fsyncs cost 4% more CPU time,
the snapshot rate fell from 58.0 to 55.6, and view lag at p99.9 rose from 106 to 112 ms (40 matches, one run each). View lag has priority, so this was not adopted.

### On real processes

Five one-core nodes on an AMD EPYC VM, whose host withheld at most 0.5 s of CPU time per run of 37 s (1 s in the first). Gaps are p50 / p99 in ms.

| Build | Workload | Gap | View lag p99.9, no exclusions |
| --- | --- | --- | --- |
| A prototype: from 35 ms, also on state frames, the earlier codec | A paused node, 32 matches, one run | 50 / 132 | 99.0 |
| The same | 48 matches, 46 snapshots/s, one run | 67 / 219 | 134 |
| The same with a fixed 100 ms | The same | 152 / 250 | 142 |
| The rules above, the chunk stream | A paused node, 28 matches | 131 / 200, 149 / 234, 131 / 220 | 108, 112, 110 |
| The same with a fixed 100 ms, alternating | The same | 118 / 199, 133 / 201, 117 / 186 | 107, 111, 107 |
| The rules above | 48 matches, 24 snapshots/s, one run | 158 / 254 | 310 |
| The rules above | A fifth of one node stolen, 24 matches | No takeover in two of three runs | 113, 118, 110 |

So the short timeout did not apply in the final runs, and they were about one client frame slower than the fixed timeout. The cause was that the exception
for `Game::restore` covered all matches on state frames, which the arena uses on real processes. It now excludes deterministic games: four small
matches on a busy machine went from 134 to 50 ms at p50 (one run each). The simulator charges no time for a game process by default, and there the short timeout applies.

## Real processes after that correction

Five one-core nodes at a3cb12b4, three seeds each. The host withheld 96, 40 and 0.75 s of CPU time in the groups of the failure runs, and
74, 24 and 1.6 s in those of the noisy runs, so only the third seed had a quiet host.

| Workload | Gap p50, ms | Gap p99, ms | View lag p99.9, no exclusions, ms | Event lag p99, ms |
| --- | --- | --- | --- | --- |
| A paused node, 28 matches, a fixed 100 ms | 119, 119, 132 | 220, 197, 217 | 109.7, 107.2, 108.1 | 92, 92, 89 |
| The same, adaptive | 85, 67, 66 | 235, 150, 132 | 190.7, 103.0, 102.4 | 157, 92, 91 |
| 20 matches, adaptive | 67, 52, 50 | 138, 134, 116 | 102.6, 100.6, 101.9 | 88, 74, 73 |
| 48 matches, one run, 29 snapshots/s | 100 | 208 | 165 | 128 |
| A noisy node, 24 matches | 65, 51, 52 | 150, 117, 133 | 102.9, 101.8, 100.6 | 93, 89, 87 |
| The same with 40 matches, one run | 62 | 148 | 127.5 | 106 |
| No fault, 32 matches, 150 s | No primary change | | 99.8 | 91 |

The run with 190.7 ms had 12 takeovers, of which about 5 were due. It was not diagnosed. Holding snapshots for fsyncs of up to 4 ms
gave an event lag of 82 ms but cost view lag, and its code was not kept.

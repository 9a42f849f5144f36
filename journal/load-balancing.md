# Handing primaries over by load

## Problem

Nothing evened out primaries after a failover or uneven churn. A takeover chooses between two standbys, so 48
matches on four workers ended as 13, 12, 12 and 11, or worse. At a mean load of 0.9, the worker with 13 lowered
its rate while another had room.

## Design

| Option | Judgement |
| --- | --- |
| Hand over to the standby that reports the lowest load | Not enough. Every overloaded worker sees the same idle one, and the report is up to 100 ms old. |
| Move a match to any worker, through a new standby | Not built. It costs a seed and two more writes to etcd, and a worker's primaries already have standbys on many workers. |
| Offer the primary to that standby's worker, which decides | Chosen. One call, and a worker takes part in one handover at a time. |

A wrong guess: that the receiver's projection includes a primary as soon as it leads it. A worker without
players has not measured what a snapshot costs, so it took three matches of 36% each. It now uses the
sender's figure if that is higher, and waits a second before it takes another.

## Results

Simulated `density.toml`, as in [rate-limit.md](rate-limit.md), on seeds 31 to 33. Each cell is the time for which some
worker had a lowered rate, with the handovers in brackets.

| Case | Without | With |
| --- | --- | --- |
| A kill, at costs x0.745 | 0, 11 and 11 s | 0 (0), 0.5 (1) and 0.6 s (1) |
| No kill; one of four nodes pays 100 us more per tick, at costs x0.64 | 9, 9.5 and 9.5 s | 0 (2), 0.5 (3) and 0.5 s (2) |

Without handovers, the rate stayed lowered until the end of the run. On real processes, 44 and 48 matches each needed one
handover after the kill, and had a mean of 59.9 snapshots/s (one run each, 9 s).

The sweep's matches are too small to cause such handovers. A one-off sweep with three matches per node and 2 ms per snapshot
had about 2,070 in 3,000 seeds, and no violation. One seed had seconds with 19 snapshots, after a power loss in a cluster that had admitted
its matches before it had timed any snapshot.

A real run of `overload` on a disturbed host had one primary change, which that scenario forbids. Its trigger was not recorded.
The likely one is the cost of the storm's joins, so a worker now waits until such a wave has passed.

## Workers

Real, with the command of `docs/capacity.md`, a warm-up of 7 s and 4 s measured. One worker held 26 matches at 60 snapshots/s
in four of four runs, and refused the 28th. Eight workers had a mean of 60 with 192 matches (one run), and 60, 57.3 and 59.9
with 208. Two further runs with 208, while other jobs used every core, refused matches. Placement over a node's workers needed
no change.

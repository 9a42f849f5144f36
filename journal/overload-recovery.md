# Recovery of a busy cluster from a short fault

## Problem

A pause of 0.3 s of one node could leave a cluster at 78% load at about 3 snapshots/s for minutes. Each replica reacted alone to an
overload that all workers shared, and each reaction cost CPU time. Where no such loop formed, the survivors kept the load, because a
returned worker took one match per second, and none for 15 or 30 s after some marks.

The simulator had missed this, because a game's process cost nothing to start or end, and a message nothing once its datagram was read.
`CpuCosts` now has these three costs. They are zero by default, so the sweep does not draw them yet. `BusyClusterTest` sets them.

## Rules

| Rule | Where |
| --- | --- |
| A worker that had no idle time for 100 ms reports that it is behind. The backlog alone read zero if no tick ran. | `BacklogMeter` |
| No primary is suspected while it receives clients and its worker is behind, or all its standbys are behind and delay its releases. | `attribute_outcome` |
| A standby that is behind does not take over from a primary that only ticks late. | `Standby::accept_stream` |
| Searches for standbys that can wait are limited to 20 per second, and to 2 while behind. | `SeedingBudget` |
| Due heartbeats leave in one task, and have priority for about a tenth of the time. | `MatchTable` |
| A worker that keeps stalling extends its timeouts by up to 500 ms. One stall extends nothing. | `StallMeter` |
| A primary whose worker is behind, or starts a replacement standby, asks for the whole failure timeout. | `ReplicationStream` |
| A slow mark outlasts a fault by as long as that lasted, at least 1.5 s. Only a fault that returns gets 15 s. | `PeerDelay` |
| A worker accepts as many primaries as its estimate leaves room for. Up to a load of 0.6, no cooldown applies. | `LoadBalancer` |
| A machine that has failed and answers again gets standbys if all others are loaded. | `ReplicaPlacer` |

## Measurements

Real processes, on nodes with one core. The machine ran builds on its other cores, and its host withheld 0.2 to 1.6 s from each core in a
run. Each figure is one run. The runs of a row alternated, and were made before the last changes of the balancer.

| Workload | Before | After |
| --- | --- | --- |
| 248 to 304 small matches on four nodes, one pauses for 0.3 s. Views/s, 20 to 30 s later. | 18 to 24, and 22 to 41 | 54 to 60, and 58 to 60 |
| 24 full matches on three nodes, the same fault. Mean snapshots/s over 18 s. | 57.4 | 57.7 |
| 30 full matches, which these nodes do not hold at 57 snapshots/s | 37.1 | 47.4, 46.2 |
| The time until eight matches were back on the paused node | 14 s | 3.5 s |
| 30 full matches, all nodes lose half of 1.5 s. Mean snapshots/s, and changes of primary. | 27.5, 12 | 55.2, 1 |

The full collapse did not occur on this host in those two runs of the earlier commit. It did for several seconds in two runs with a steal of 25%.

The final rules ran only with a busier host. With a steal of 3 to 14%, 216 and 224 small matches got 57 to 60 views/s after the pause. With 20 to 36%,
they got 25 to 51, with further takeovers. The 24 full matches got 54.4 snapshots/s, and a view lag of 135 ms at p99.9, against 116 ms in the table's run.

Most rules were measured only together. These were measured alone, in the simulator unless stated:

| Change | Without | With |
| --- | --- | --- |
| The extended timeouts: mean views/s after a stall of all nodes, with forks of 25 ms that block the worker, one seed | 8.0 | 15.1 |
| The announced delays, and bursts of 4 searches instead of 8: mean views/s after a pause, seven seeds | 38.8 | 44.8 |
| A retry after 200 ms and a smaller margin at the receiver: eight matches back, on real processes | 6.5 s | 3.5 s |

## Wrong guesses

- **A budget for handovers.** With 10 per second, seven simulated runs were no better than without, because the planner already starts
  none in overload. A worker that could not send to its clients needed 3.9 s for 41 matches instead of 1.1 s. It was deleted.
- **Spacing the forks at the receiver by 5 ms.** It changed nothing in the simulator, and was not kept.
- **Charging a fork to the worker at once.** A few forks then stopped it for a whole failure timeout, which a fair scheduler does not.
  The competing work now leaves the worker a quarter of its core.
- **Counting an accepted match by the receiver's plan.** A worker without primaries prices it by default costs, and accepted too many.

## Cost

- A busy worker restores the standbys of 60 matches in 3 s instead of 0.6 s, and takes longer while it is behind. Each has one standby meanwhile.
- A primary that dies while its worker is behind or starts a standby is replaced after 100 ms instead of 40 ms.
- A standby on a machine that keeps stalling replaces a dead primary up to 500 ms later.

## Left open

- Seconds with fewer than 20 snapshots remain right after a fault that leaves too little CPU time.
- If a round of all replicas takes more than 50 ms, a client gets fewer than 20 snapshots per second.
- A worker that is behind, and cannot send to its clients, keeps its matches unless the balancer finds room for them.
- With forks of 25 ms, some simulated seeds still have a second wave of takeovers before they recover.
- A burst of creations, as in `scenarios/overload.toml`, still gives seconds with fewer than 20 snapshots on real processes.
- Drains, several workers per node and loads above 100% have not been mapped on real processes.

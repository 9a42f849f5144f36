# Level loads off the tick path

## Problem

`create_match`, `Game::start` and the restoration of a seed ran on the worker's thread, inside the handling of one datagram.
The arena loads in a millisecond, so nothing had shown it. A real game reads a level.

Real processes: four nodes with one worker each, eight other matches, and an arena whose `create_match` burns CPU time or
fails on one node. Each cell had a fresh cluster, the two builds alternated, and the machine was loaded (load average 35 to 60 on 32 cores). Two runs.

| Load | 44952ff: created | Primary changes of other matches | Now: created | Primary changes | Time per creation, ms |
| --- | --- | --- | --- | --- | --- |
| 120 ms | 0 of 3, 0 of 3 | 96, 64 | 3 of 3, twice | 0, 0 | 168, 168 |
| 300 ms | 0 of 3, 0 of 3 | 30, 17 | 3 of 3, twice | 0, 0 | 1,728, 496 |
| 10 s | 0 of 1, 0 of 1 | 2, 4 | 1 of 1, twice | 0, 0 | 12,295, 16,301 |
| Fails on one node | 3 of 10, twice | 0, 0 | 10 of 10, twice | 0, 0 | 58, 44 |

The times above the load's own are its wait for a core at the lowest priority.

## Where a spare waits

| Option | Verdict |
| --- | --- |
| Placement answers only when the level is loaded | No change to replication, but searches are serial: a creation would take three loads in a row, and calls would need heartbeats. Not built. |
| The spare exists at once, and reports its phase to its seeder | Built. All three replicas load together, and the existing silence, dismissal and drain rules apply to a loading spare. |
| The spare acknowledges frames before it has a game | It would let a match with no other standby play during the load. The world's layout comes from `create_match`, so the spare could not restore its seed, and would hold 10 s of frames and catch up. Not built. |

The last row [was built later](loading-standby.md). Until then it was the remaining limit: a match that is down to one replica stalls for one load. A test with one standby showed
that its clients then timed out after 10 s, because only ticks made a primary send. It now answers their probes.

## The create request

Answering 503 within the API's 5 s would keep that limit, but each repeat at another node would start three more loads, and a
failure that takes 6 s could never be reported. So the request waits. The placing worker polls the creating one every 500 ms, which
also detects its death. A repeat joins a running creation if its probes reach that worker, which is certain only with up to eight workers.

A wrong first guess: a failure needed no memory beyond one placement. With a load that hangs on one node, the next primary chose the same
node for its standby, and the request ran out of time. A worker now ranks last for a minute after a *slow* failure. A quick one costs
little and may be the fault of the parameters, which must not let one bad request steer all placements.

## Threads and priority

Each task has its own thread. A pool would let a few loads that sleep or hang block the seeds of every other match.

`scenarios/level_load.toml` with each node pinned to one core, real, one run per row, on the loaded machine:

| Load | View lag p99.9, ms (ideal sender) | Tick start delay p99, ms | Slowest new standby, s |
| --- | --- | --- | --- |
| None | 101.4 (99.6) | 4.0 | 0.13 |
| 10 s | 99.8 (95.4) | 3.8 | 18.3 |
| 10 s, never lowered to `SCHED_IDLE` | 100.3 (95.1) | 3.5 | 10.8 |

So on a light worker the low priority gains nothing, and the load is slower, here because it shared its core with idle-priority builds.
With 6 ms ticks, 2 s loads and four matches on five pinned nodes, two runs each:

| Priority | View lag p50, ms | p99.9 | Snapshots/s |
| --- | --- | --- | --- |
| Lowered | 26.9, 27.2 | 120, 129 | 56.1, 55.7 |
| Never lowered | 460, 26.8 | 2,420, 108 | 34.1, 60.0 |

The runs are not alike: the one with 60 snapshots/s was the only one without a second primary change, so probably no worker had two
primaries in it. The collapse is what a busy worker with half of its core must do, and is the reason for the low priority.

The first 10 ms run at the normal priority, so that a cheap game's seed is not starved on a saturated machine. That threshold was not ablated.
For the same starvation, the 60 s timeout leaves out the thread's run-queue time: otherwise a busy node would abandon loads that were
progressing, and start them again.

## Sweep

15% of the sweep's scenarios have a load of up to 10 s. The check excuses a stall of that length only for a match that was down to one replica.
In 20,000 seeds from 100,000 there was no violation, and one liveness miss. In seed 112673 a drain and a 7 s load delayed a
creation until 170 ms before the run's last deadline, which left its player no time to join.

## A share instead of the idle priority

`SCHED_IDLE` has the weight 3, against 1,024 for a normal thread. With four busy loops on its four cores, a sanitized cluster
loaded no match in 30 s. A late tick had the same priority, so a saturated core could turn a tick of 25 ms into a timeout.

A stand-in program, real, one run of 150 ticks per row on one core (Linux 7.3), beside builds at nice 19. One thread needs 11.7 ms
of every 16.7 ms, or all of it in the last column; the loads are endless loops.

| Priority of the loads | Loads | Tick delay p50, max, ms | Share of one load on a saturated core |
| --- | --- | --- | --- |
| Normal | 1 | 519, 1,020 | |
| `SCHED_IDLE` | 1 | 0.1, 5.3 | 0.2% |
| | 12 | 0.1, 6.2 | |
| `SCHED_BATCH`, nice +10 | 1 | 0.1, 6.9 | 9.7% |
| | 12 | 756, 1,503 | |
| **The same, then +13, +16 and +19 for later loads** | 12 | 4.2, 9.8 | |

The first guess was one nice value for all loads, but their weights add up. Raising a starved load's priority later would be exact,
but needs a privilege that a node may lack. So the value is chosen at the start, from the worker's unanswered requests. The cost: a
late load of a burst stays at 1.4% of a saturated core, and a worker that needs over 90% of its core falls behind during a load.

## Standbys load with the primary again

The primary loaded first so that a crashing level ended one node and not three. With game processes it ends none. Placing the
standbys at once would change the timing of every creation, bypass the pacing of bursts, and triple the loads of a request with bad
parameters. So they are placed once the primary's load has run for 250 ms. Simulated, with 10 s loads: one creation takes under
10.5 s instead of 20 s, and the bursts of `CreationTimeTest` meet their limits of three and two load times, where they took four.

# A game on stock Box2D

## The problem

A shooter on Box2D lost its match to repeated failovers, because Box2D cannot restore its contacts or its broad-phase
tree, and it was simulated on every replica. [State frames](state-frames.md) remove both causes. The example had to show that on a game
written as a studio would, and to be their first user. On input frames, the same example diverged after the first kill and
aborted at the third of ten.

## Bounds

Real processes on a busy 32-core VM, three runs each, standalone and cluster alternating.

| Bound | Measured | Holds |
| --- | --- | --- |
| Failover gap at most 250 ms at p99, over ten kills | 203, 203, 208 ms; the largest single gaps were 238, 216 and 252 ms | Yes |
| CPU at most 1.25 times a standalone node's: one match, all nodes and etcd | 1.42, 1.35, 1.42 | **No** |
| The same without etcd | 1.28, 1.23, 1.33 | **No**, in two of three runs |
| Four matches, all nodes and etcd | 1.18, 1.20, 1.25 | Yes, barely |
| The goal of 1.1 | 1.15 at best, with four matches and without etcd | **No** |

An earlier series on an otherwise idle VM, before the watchdog change below:

| Per match tick, one match | Input frames (ede029d) | State frames (f2d0bcb) |
| --- | --- | --- |
| CPU, standalone | 5,332, 5,681, 5,502 us | 5,737, 5,957, 7,770 us |
| CPU, cluster | 11,591, 12,679, 12,674 us | 8,033, 7,288, 6,442 us |
| Between nodes | 2.4 KB | 6.1 KB |
| Journals | 2.4 KB | 7.4 KB |
| View lag p50 | 21.4 to 21.7 ms | 20.1 to 21.4 ms |

Four matches gave ratios of 1.25, 1.05 and 1.20 there. The standalone figure alone varied by 35% between runs, which is more than
replication adds, so no single ratio means much. The standalone node also journals state frames, so it pays for encoding them too.

## Where the rest of the CPU goes

[replication-cost.md](replication-cost.md) continues this section, and has later figures.

Per match tick with one match, from the scheduler's statistics of each thread. The primary's worker took 5,200 to 5,600 us.

| Part | Cost | What was done |
| --- | --- | --- |
| etcd | 340 to 720 us | Nothing. About 270 us is etcd with no client at all, and the rest is ten periodic requests a second of four workers. Neither grows with the matches. |
| Each standby's worker | 360 to 430 us | Nothing. Half is the kernel, for 2.7 wake-ups and 1.6 datagrams per tick. The largest function is `memmove`, with 7%. |
| Each replica's journal thread | 80 to 100 us | Nothing: one fsync per four ticks. |
| Each node's watchdog thread, also on an idle node | 75 us | Removed. |

The watchdog thread woke 80 times a second to look at its worker. A POSIX timer now signals the worker directly, and is stopped while the
worker sleeps. Setting it around every task was considered: at thousands of tasks a second, two system calls each would cost about what the thread did.
So a busy worker restarts it once per interval. This removes about 300 us per tick from the cluster and 75 from the standalone node.

What is left to try is to apply a standby's frames in batches, for warmer caches. It would have to catch up inside the failover gap, and was not built.

## A fault that the example found: the schedule moved with each failover

The median view lag was 21 ms without faults, and 28 to 30 ms over ten kills. The first guess was noise from other work. The
per-second figures then showed a step of about 2 ms at each failover.

A standby learns the schedule from the match time in the primary's messages, plus half of the smallest round trip. A frame was stamped with the `now` of its
task, which is from before the game's tick, and the round trips were timed from there too. So the standby took half to all of the tick's cost for
a delay of the path, and as the primary it kept that later schedule. The arena's tick is too cheap to show it.

`Follower` now asks its host how much time has passed in the running task, and corrects the stamp and the smallest round trip. Advancing `now` for
the whole task was rejected, because it also changes every retransmission and failure timer.

| Median view lag over ten kills | Before | After |
| --- | --- | --- |
| The example, real | 28, 30, 30 ms | 21, 21, 21 ms |
| The arena with 5 ms more per tick, simulated | 45.4 ms | 21.7 ms |
| The arena, simulated | 16.9 ms | 16.7 ms |

## The example's design

| Question | Choice | Why |
| --- | --- | --- |
| Where bodies are stored | Only in `World` fields, with no `save` | The change of the `World` is 1.7 KB per tick. Position, angle and velocities of 2,000 bodies as floats would be 48 KB (computed). |
| How `restore` builds bodies | With the function that every tick uses for new objects | A separate path would run only in failovers. |
| Players | Moved against the map, with a body that follows | A client cannot step 2,000 bodies again for each view. |
| Line of sight | A table of tile pairs, with a margin of one tile | A rule must work for past ticks and in replays, without a `b2World`. It was about 1% of a profile of the whole simulated run. |

Bytes to a player, simulated, each change on top of the previous one:

| Version | Objects in view | kbit/s |
| --- | --- | --- |
| A force towards a cruise speed, angular damping, an open map | 1,429 | 2,814 |
| One correction when a crate's speed leaves a range, no damping | 1,424 | 1,443 |
| A map of nine rooms | 562 | 602 |

With the force, 98% of the crates in a view needed an update in each snapshot. The second step changes the workload, not the codec: on the
open map, the line-of-sight rule hid only a quarter of the objects, and so showed little.

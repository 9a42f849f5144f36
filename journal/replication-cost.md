# What replication costs beyond a standalone node

## Problem

Three results of [state frames](state-frames.md) fell short. One match of the [Box2D example](box2d-example.md) cost 1.35 to
1.42 times as much on a cluster as on a standalone node, with a bound of 1.25 and a goal of 1.1. `heavy_peak` cost 3,786 to
4,186 us per match tick, with a bound of 4,000. And a lightly loaded worker kept the deterministic arena on state frames.

All figures are real, in microseconds per match tick, from 32-core AMD EPYC (Zen 5) VMs. The *busy* one was also compiling. The
*idle* one ran nothing else, but its host had other tenants. Threads are timed by `/proc/PID/task/*/schedstat`, and profiles are
from `perf record -g -e cpu-clock`.

## Where the extra goes

The guess was state frames: deltas, hashes, rewind history and zstd. They are about a twentieth of the extra. A profile of the two standbys'
workers on the busy VM, before any change:

| Part | us, both standbys |
| --- | --- |
| Sleeping and waking, 2.6 times per tick each | 214 |
| `sendmmsg` for acknowledgements, with loopback delivery | 123 |
| `recvmmsg` | 40 |
| Applying the world delta | 60 |
| Decoding frames, state hashes and rewind history | 16 |
| All else. No function has over 15 us, and `steady_clock::now` alone has 8, so this is mostly cache misses after each sleep | 302 |

The example saves no bytes, so zstd does not run. Beside the standbys, etcd took 606 us, the four journal threads 251 and the HTTP
and main threads 119. Nearly all of the extra is therefore the number of wake-ups, of requests to etcd (2 ms of its CPU time each) and of
commits (200 to 300 us each). It does not depend on the game.

## Each change by itself

Nine clusters ran at the same time on the idle VM, from one build with a switch for each change, three times for 18 s. Cells are the threads that the
change affects, with and without it.

| Change | Threads | Without | With |
| --- | --- | --- | --- |
| While one page has all match records, each worker sweeps every 6 s instead of 2 (dd07205) | etcd and HTTP clients | 465 / 447 / 485 | 273 / 291 / 290 |
| Records that nothing waits for are committed after 500 ms or 256 KiB, instead of 100 ms (22b123a) | Journals | 152 / 155 / 171 | 99 / 102 / 106 |
| A worker with only standbys reads its clients' keep-alives when a frame wakes it (22b123a) | Standbys' workers | 363 / 376 / 402 | 330 / 340 / 355 |
| Load updates and reports use another wake-up within 20 ms (22b123a) | Standbys' workers | 352 / 355 / 373 | 330 / 340 / 355 |
| All four | All but the primary's worker | 1,067 / 1,047 / 1,135 | 748 / 777 / 798 |
| | Ratio to the standalone node of that run | 1.34 / 1.31 / 1.32 | 1.24 / 1.25 / 1.20 |

The first two rows' "without" cells are from the cluster that lacked all four changes; no other change touches those threads. The standalone node had all four.

The vector form of the motion prediction, and reading both codes of a delta's entry from one load (97d74a8), took the world delta from 60 to 38 us
for both standbys. That is one profile each, on the busy VM; 19 of the 22 us are the prediction.

**What they cost.** A small cluster finds a match without replicas up to 9 s later, instead of 3. A replay after the loss of all three replicas can lack
the last 0.5 s of ticks without events, and a full disk or a deleted segment is noticed up to 0.5 s later if no event comes first. The
limit of 256 KiB keeps large frames from piling up in front of an event's commit.

The first version deferred client datagrams on any worker without a primary. That would add up to a tick to each step of a handshake, for
which a handover waits. It now applies only once every client has reached the standby.

## Tried and not kept

The same runs. The cells are all threads but the primary's worker, which were 748 / 777 / 798 without the experiment.

| Experiment | us | Why not |
| --- | --- | --- |
| The second standby gets every second frame together with the next, unless it has events | 790 / 787 / 805 | No gain: that standby took 200 us instead of 167. Its check for silence probably wakes it instead. It would also give up the faster of two acknowledgements. |
| The primary does not sync for events; both standbys do | 739 / 721 / 786 | Its journal thread falls from 35 to 11 us. But every event then waits for the slower standby's disk, and a fallback needs a new timer. |
| No periodic latency probes | 719 / 724 / 752 | The standbys' workers fall by 50 us together. Without probes no slow machine is found, and with rarer ones a peer's stale latency would make a healthy primary look slow. |
| etcd's heartbeat interval at its default of 100 ms instead of 50 | 725 / 727 / 775 | It only changes the measured environment, and deployments need the shorter one. |
| The sweep skips the cursor and the boundary while one page has all records | Not run | Written and dropped. After a burst of creations, that request would span the whole range. |

## The floor

The bound allows 800 to 1,030 us beyond the standalone node's 3,210 to 4,140, and the goal 320 to 410. The measured extra is from the three runs of
[the bounds](#bounds), split by the threads' shares in the runs above. The floors are estimates.

| Part | Now, about | Floor | From |
| --- | --- | --- | --- |
| etcd | 270 to 380 | 160 | etcd with all nodes stopped, on the busy VM. The rest is 6.5 requests a second, of which 2 verify records and 3.6 sweep |
| Two standbys' workers | 300 to 380 | 170 | Per tick, one wake-up of 31 us (`wakeup_bench`), the frame's 27 (`state_frame_bench`), and about 25 to receive and acknowledge |
| The primary's node | 80 to 240 | 50 | Two sends and two receives |
| Two standbys' journals | 60 to 70 | 25 | 12 commits a second of 58 us each (`journal_sync_bench`) |
| Other threads, and the idle node | 45 | 0 | |
| Total | 865 to 1,149 | 405 | |

So the goal of 1.1 is at the floor for one match, with every part as fast as in a warm loop. More than a third of the extra is etcd and idle threads, which all
matches of a cluster share.

## The measurement

`bench/replication_cost.sh` played on the standalone node first, and then on the cluster. With the changes above, on the idle VM, that gave
ratios of 1.44, 1.35 and 1.16. The cluster took 4,250 to 4,437 us in all three, and the standalone node 2,948 to 3,824. One suspect was that
acknowledgements move the primary's thread between cores, but on the busy VM it migrated once in 100 ticks, and the standalone node's twice. The script now plays
on both at the same time, so that they share the host's speed.

## Bounds

The idle VM, three runs, at f0df68e. `heavy_peak` alternated with 2ca37d4.

| Bound | Measured | Holds |
| --- | --- | --- |
| Box2D, at most 1.25 times a standalone node: one match, four nodes and etcd | 1.28 / 1.28 / 1.24 (4,101 / 5,284 / 4,541 us against 3,208 / 4,135 / 3,676) | **No**, in two of three runs |
| The same without etcd | 1.19 / 1.19 / 1.15 | Yes |
| Four matches, with etcd | 1.15 / 1.15 / 1.16 | Yes |
| The goal of 1.1 | 1.13 at best, with four matches and without etcd | **No** |
| `heavy_peak`, at most 4,000 us | 3,498 / 3,485 / 3,512; before, 3,526 / 3,943 / 3,742 | Yes, by 12% |
| Its view lag over the floor at p99.9, at most 10 ms | 7.2 / 6.5 / 5.8; before, 7.4 / 6.8 / 6.3 | Yes |
| Its failover gap at p99, at most 250 ms | 202 / 199 / 218; before, 216 / 202 / 200 | Yes |

One match misses by about 100 us. Since the runs of the single changes, every machine verifies its records every 2 s, which is about 70 us
here (computed from its requests). The three experiments above that gain anything would together save about 100 us, and each has a price that matters more. The gain of `heavy_peak` is
within the old version's range, and includes that period's work on the client-facing path. On the busy VM with a contended host it measured 4,020 us once.

## `heavy_peak`

One profile on the busy VM with its builds paused, after the changes. The run measured 4,020 us. The last column is the plain arena at seven matches per core,
from [tick-cost-0.3.md](tick-cost-0.3.md).

| Part | `heavy_peak` | Arena, full worker |
| --- | --- | --- |
| The added step | 2,010 | |
| `sendmmsg` and `recvmmsg` | 725 | 582 |
| Snapshots, history and relevance | 354 | 327 |
| Journal thread | 198 | 89 |
| The arena's own step, and frames | 167 | 96 |
| Sessions and encryption | 193 | 186 |
| Wake-ups and interrupts | 119 | 62 |
| Replication, copies and all else | 198 | 129 |

So nothing in the other 2,000 us is particular to a heavy game. State frames add about 70 us. Three matches per core share fewer commits and wake-ups than seven, which
adds 170. The other parts are those of any match, at that hour's speed of the host. The changes above matter little here, because such a worker is awake anyway and
commits for events 60 times a second.

## The kind of frame

The policy compared the primary's whole tick task with 0.2 ms. The arena's step is only 45 us of that task. The rest is taking inputs, recording
history and sending the frame, which both kinds do. Timed separately, on the busy VM:

| Match | Step, us | Encoding the state frame, us |
| --- | --- | --- |
| Arena, one match | 43 to 50 | 35 to 45 |
| Arena, four matches per worker | 44 to 46 | 38 to 40 |
| Arena with `float_physics` | 61 to 62 | 404 to 414 |

The step is as cheap on a light worker as on a loaded one, so the earlier guess of cold caches in the game was wrong.

The policy (8055bd4) now compares the step with a multiple of the encode time, so the comparison holds on a slower machine too. With two standbys, both kinds
cost the same at 1.25 times the encode time plus 35 us. That is fitted to the [earlier comparison](state-frames.md#the-two-kinds-compared): about 70 us for the arena,
and 535 us with `float_physics`. One arena match on four nodes now sends 2.9 KB per tick between nodes instead of 5.0.

A new primary of a match on input frames has no encode time. With a default of 0 it would change a light game to state frames, and make its standbys load the
level again, after each failover. It starts at 200 us instead.

## Two tests that depended on their seed

The slower sweep changed the simulator's random sequence, and two tests then failed.

- The test of handovers through a slow store required 19 snapshots in every second. A stall across the end of a second [misses that](last-liveness-misses.md#handovers-at-20-tickss), in 68 of 300 seeds
  before the changes and 99 after. The later notice of a full disk had moved the stalls towards the ends of seconds: with the fault at ten different phases, it is 82 and 88 of 800.
  The test now requires on five seeds that no snapshot is skipped (7ebc745). Without the rule that it was written for, each seed loses 6 to 11.
- `FullClusterTest` with twelve matches on three nodes failed for 5 of 40 seeds, both with and without the changes. It was not changed.

# The simulator and the sweep

## The problem

A replication fault needs two or three failures within milliseconds of each other. Real processes
play one such schedule in several seconds and never the same one twice. The aim was 100,000
schedules in ten minutes of 8 cores, each reproducible, on the production code.

## Where to cut

| Option | Outcome |
| --- | --- |
| Simulate only `Replica`, with stand-ins for the game and the clients | Kept as the replication module's own tests. It cannot see a fault in sessions, hints or journals. |
| Intercept the system calls of the real runtime | Not built. Threads and libcurl would need a deterministic scheduler. |
| **Implement `WorkerIo`, and drive `Worker` as its thread does** | Chosen. The director, bots, link model, checker and report are those of `scenario run`. |

Encryption, the codec and the journal format stay on. Together with everything else a seed takes 27
to 33 ms of CPU time (real, idle machine), so there was no reason to stub them. In a profile of 400
nodes and 1,000 small matches, the event queue, network and worker driver took about 7% of the time.

One thread runs one simulation, and the sweep runs one seed per thread. A parallel simulation would
help only the largest clusters, and would need conservative synchronization at a 20 us horizon.

## What the first sweep found

The first 2,000 seeds had no violation of a promise, and about 100 failures of liveness. In 77, a
client timed out. In most of those that were traced, the whole replica set had changed before the
client learned of it, for example after two drains in a row, so that it knew no address of the
match. That led to referrals: any node now tells a client where its match is. Others were false
alarms of the checks: a match with one standby stalls by design while that standby is replaced, and a
node whose wall clock has jumped refuses tokens.

## Random faults were not enough

Each protocol rule was removed in turn, and the sweep run against the result. Four were caught within
about 70 seeds: waiting for the standby, waiting for the fsync, input deduplication and sealing. The
other two need a standby to miss frames *while* another is being removed, and the primary to fail
before the first has caught up:

| Generator | Seeds | Violations without `min_tick` | Violations without the pending-CAS rule |
| --- | --- | --- | --- |
| Independent faults, with durations near the timeouts, and triggers | 2,000 | 1 | 0 |
| Plus that three-fault episode, and etcd latency of up to 150 ms | 1,500 | 1 | 17 |
| Plus drains as the episode's cause, a lag that may start first, and more clusters without a spare machine | 1,500 | 6 | 16 |

The wrong guess was that triggers on `reconfiguration` would suffice. With a 4 ms etcd, a pending
proposal is shorter than one tick, so it almost never covers a release. The episode alone did not
help `min_tick`, because a *silent* standby acknowledges nothing that the other lacks. Only a standby
that is *leaving* keeps acknowledging while it is removed.

A failing seed is reduced by dropping one fault at a time for as long as it still fails.

## CPU time

The first costs were guesses from the hardware's limits, about 1,000 us per match tick. Real nodes
used more than twice that: `scenario run scenarios/peak.toml --set cluster.pin_cores=true --set
duration_s=12` took 2,255 to 2,583 us per match tick in six runs on an idle machine, with `perf`
sampling for a third of each run. About 2,170 us of it is on the workers. The split comes from a
profile of the same command on a busy machine, scaled to that total:

| Cost | First guess | Calibrated | From, in us per match tick |
| --- | --- | --- | --- |
| Wake-up | 6 us | 40 us | 4.1 wake-ups; `wakeup_bench` measures 39 us each |
| Match tick, per replica | 60 us | 110 us | Game, hash and history: 330 |
| Snapshot | 3 us | 10 us | Encoding and the sessions' share: 670 |
| Datagram received | 1.5 us | 2.7 us | `recvmmsg`, decryption, inputs: 190 |
| Batch and datagram sent | 5 and 1 us | 6.5 and 1.2 us | `sendmmsg` and encryption: 750 |

The cost of a checkpoint, 800 us, is still a guess. The same scenario, real and simulated:

| | Real, six runs | Simulated |
| --- | --- | --- |
| View lag above the ideal sender, p50 | 3.5 to 3.8 ms | 3.1 ms |
| The same, p99 | 3.6 to 4.1 ms | 3.0 ms |
| Event lag, p50 | 11.6 to 12.1 ms | 11.0 ms |
| Tick start delay, p50 | 0.09 to 0.11 ms | 0.08 ms |
| Downlink per player | 675 to 677 kbit/s | 674 kbit/s |

The simulator is about 0.6 ms optimistic. It charges nothing for the bots, and a real wake-up is
late as well as expensive. The costs were taken at two matches per core, and do not change with
load or with the size of the world, so capacity figures come from real processes only.

## The second calibration

At 48 matches on four cores, a real match tick now takes 1,280 us, and the costs above gave about 1,800. A profile gives
57 us per match tick, 5.2 us per snapshot, 2.35 us per received datagram, 6 and 0.5 us per batch and sent datagram, and
1 ms per checkpoint, which are now the simulator's costs. With an earlier set of the same total, `overload` had the real
load of 0.36 before its storm, where the old costs gave 0.44.

The changed timing failed `LowRateLinkScenarioTest.SlowJoinsCauseNoHandover`. That was [a fault of the product](thin-links.md#failovers-and-joins)
at either set of costs, and was fixed first.

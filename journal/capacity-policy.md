# One capacity policy

This replaces the rules of [load-control.md](load-control.md), [rate-limit.md](rate-limit.md),
[takeover-slack.md](takeover-slack.md) and [load-balancing.md](load-balancing.md).
[peer-delay.md](peer-delay.md) has the part about slow machines and queues.

## Problem

At twelve matches per core, one failover left every client at 20 snapshots/s for the rest of the run, and refused 37 to 60
joins that only replaced players who had left. The reserve for a further failure caused a refusal, and a refusal set the rate
to 20 for 30 s. Five further rules compensated for mean costs that mixed joins and seeds with steady work.

The sources of `src/node` were first regrouped without any other change. For each of the sweep's seeds 1 to 20,000, the
executables before and after wrote byte-identical run records, histories, journals, reports and traces.

## The costs

| Option | Result |
| --- | --- |
| Time joins and seeds, and subtract them | Not built. During a wave even a tick costs half more, because the HTTP and background threads share the core. No timer in the worker attributes that. |
| **Quantiles of one sample per 100 ms** | The median of 0.7 s sets the rate. The lower quartile of 2 s decides admission and handovers. One-time work only ever adds, so it stays out of the second. |

That deleted the detection of join waves, the discarding of samples, the creation that waited for a wave, the exemption of seats
during one, and the confirmation by saturation. A primary's tick and a standby's are separate units, because with state
frames they differ by any factor. Receiving from clients is timed by the driver.

| Wrong first version | Symptom | Change |
| --- | --- | --- |
| All other time is the cost of a replica's tick | Of a burst of 700 small matches on three nodes, 12 were admitted, at a load of 0.1 (simulated) | Calls and timers count as units too: 189 admitted |
| Requests that wait for the calibration poll every 10 ms | I took the polling for that cause. Without it, 15 were admitted | They now wait for the next update, which is simpler anyway |
| A primary does not count the standbys that its worker will be asked for | Not separated from the above. The old rule was kept, as part of the demand | |
| The first sample sets a cost | On real VMs with steal time, the first full snapshots made workers at a load of 0.05 refuse 17 joins | Costs start with three default samples, and ticks need three real ones |

## The rate and the reserve

The rate is the lower of what fits now, and of a ramp that reaches 20 where new work stops.

| Ramp | Result |
| --- | --- |
| A load target that falls from 0.97 to 0.85, and no other rule | Not built. If snapshots are cheap, as in a heavy game, the rate jumps from 60 to 20. |
| A fixed width of 0.12 of load | Real `density` had a mean of 55.1. At 14 and 16 matches per core the workers stayed at loads of 0.94 to 0.99. |
| A falling target over the whole range, at least 0.12 wide (e357729) | 44.9, on a slower host. By the logged costs, about five snapshots/s were unused. |
| Half of that width | Leaves time unused only near the minimum. In `overload`, noise in the costs raised the rate of full workers above 30. |
| **The same width, quadratic** | Reaches the full rate at the same load, and stays at 30 or less over half of the ramp instead of a quarter. |

A fixed reserve cannot protect three or four machines: `FullClusterTest` needs the takeovers of the worst machine. So they are still
computed, with two changes. A match that the worker has taken over is subtracted, so a failure uses the reserve up instead of asking
for another. And the reserve is never more than the load that the worker sheds, which replaces a switch by a slope.

Empty seats count at the minimum rate only, since a join lowers the rate at once. A request that is larger than the rest of a worker
is refused at any rate, and promise 5 still wants the lower rate first. That request is therefore part of one plan, and the rate
rises again after the usual half second.

## What real processes showed

One run of each on an idle 32-core VM, whose speed varied by 30% within seconds. The second column has all changes of this table, so only
the signal that each one addresses tells their gains apart.

| Symptom | Before | After | Change |
| --- | --- | --- | --- |
| `peak_failover`: tick start delay p99 and p99.9, ms | 16.0, 19.4 | 6.2, 11.7 | Near saturation the backlog grew to a whole tick before any snapshot was skipped. A busy worker whose ticks have all been late for one period now skips at once. |
| `peak_failover`: handovers after the kill | 8 | 4 | I had deleted the 10 s in which a worker that has given a primary away takes none. It is back. |
| `overload`: tick start delay p99, ms | 95.6 | 5.8 | 700 players joined one worker at once. The answers to creations are now spread. Delaying the joins instead would make clients ask for a handover. |
| `overload`: refused joins | 201 | 35 | The reserve refused players of matches that had just been admitted. It now does so only if the promised seats cannot all be served. |

**Shedding.** With the limit forced, 40 matches on five cores cost 1,731 and 1,704 us per match tick at 60 snapshots/s, and 1,021 and 1,042 us at 20,
alternately: 60%. Most of that gain is the send policy's, which also lowers the clients' rate.

**A flood** of 700,000 junk datagrams a second at one socket was read for up to 32 batches before every task. A socket that
stays full now gets one batch per due task. On a busy machine, one run each, the p99.9 tick start delay fell from 1,092 to 7 ms for the client
socket, and from 58 to 7 ms for the peer socket. No run had a takeover.

**The second after a failover.** Over 0.8 s, the four survivors together did about 150 ms more work than in a later 0.8 s: 68 on the workers,
31 on the main threads for logs and reports, 25 for etcd, 14 for seeds on background threads, and 10 for HTTP. No function of the worker
had more than 6 ms, and table fitting did not appear. A wrong guess was that this work sets the p99.9 tick start delay. A promoted primary
runs about seven missed ticks, up to 115 ms late, and eight such matches are 0.09% of the ticks of `peak_failover`. So the bound of 8 ms allows
fewer than ten other late ticks in the whole run, and one run had about 120.

## The bounds

Real, on an idle 32-core VM, with the linear ramp and before the changes of the next section. The CPU times in the section above include a fault of that day's send path, which did not use GSO for split snapshots.

| Scenario | Bound | Runs |
| --- | --- | --- |
| `peak_failover` | Mean rate of 59, and no refusal | 59.9, 59.4, 59.0; none |
| | View lag p99.9 of 100 ms | 98.0, **100.8**, **102.4** |
| | Tick start delay p99.9 of 8 ms | **10.5**, **12.1**, **23.3** |
| `density` | Mean rate of 45, and no refusal | 53.2; none |
| `overload` | No second with fewer than 20 snapshots | **1**, **4**, **7** |
| | Half of the seconds at 30 snapshots/s or fewer | **0.43**, held, **0.43** |
| | View lag p99 of 150 ms | 138, **153**, 107 |
| | No primary change | **2**, 0, 0 |
| | Every refusal at the minimum rate | **2 were not**, held, held |

## Making `overload` pass

Real, `tickwire scenario run scenarios/overload.toml` on an idle 32-core VM. A and B alternated on one VM, both based on 4bce6c8 and with `--history`.
C and D alternated on another. Bold values fail.

| Variant | Client-seconds below 20 | Degraded share | View lag p99, ms | Primary changes | Refusals above the minimum rate | Mean rate | Tick start delay p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| A: the wider ramp of e357729 | **2** | 0.76 | 119 | 0 | 0 | 26.5 | 33 |
| | **135** | 0.83 | **178** | 0 | 0 | 24.9 | 134 |
| | **2** | 0.64 | 111 | 0 | 0 | 29.3 | 11 |
| B: quadratic ramp, and every burst of creations spread over up to 2 s | **1,294** | 0.95 | **574** | **1** | 0 | 22.3 | 533 |
| | **1** | 0.65 | 122 | **2** | 0 | 29.8 | 51 |
| | **1** | 0.79 | 124 | 0 | 0 | 26.9 | 29 |
| C: e81759a, unchanged | **8** | 0.94 | **155** | 0 | 0 | 22.4 | 101 |
| | **3** | 0.56 | 122 | **1** | **13** | 32.4 | 55 |
| | **3** | **0.47** | 111 | 0 | **6** | 33.2 | 33 |
| D, kept: C with the quadratic ramp and without the surplus | 0 | 0.59 | 109 | 0 | 0 | 32.5 | 22 |
| | 0 | 0.78 | 116 | 0 | 0 | 25.8 | 18 |
| | 0 | 0.95 | 123 | 0 | 0 | 22.2 | 7 |

Neither the narrower ramp nor the condition for spreading explains the seconds below 20: A and B have them too, and B was no better in any other respect.
In seven of the nine failed runs, the first such second began exactly with the storm, in a match that was already running.

**The surplus.** A session compensates skipped snapshots once its last second has fewer than 20. After the limit fell from 60 to 20, that window
still held snapshots of the higher rate. So compensation was deferred to the last ticks of the second, which is when the storm's spectators join.
The session now discards the surplus when the limit reaches the minimum. A unit test shows the deferral, and fails without the change.
D's two changes were not measured separately on real processes.

## Left open

[Worker stalls](worker-stalls.md) later traced the stalls and the two bursts of this list.

- `overload` passed three runs of three, which does not show that it always does. The stalls of 100 ms and more in A, B and C have no known cause, and
  neither change addresses them directly. The same holds for C's refusals above the minimum rate.
- `density` and `peak_failover` were not repeated on an idle VM with the quadratic ramp, which lowers the rate inside the ramp by up to 10 snapshots/s.
  One `density` run on a busy machine, with bots up to 71 ms late, had a mean of 51.2 and no refusal. It missed the bounds on lag, failover gap, CPU and median rate, and had three client-seconds below 20.
- A burst on three machines is admitted before its standbys arrive, so it fills the reserve too. `overload` ends at a load of 0.77, and a
  kill would then take its clients below 20 snapshots/s.
- A burst of 700 two-player matches, real, changed no primary. But a snapshot of so small a match costs three times what the idle workers
  had assumed, and with the storm's spectators ticks ran up to 377 ms late.
- The sweep's overloaded seeds have no node fault, and start their matches gradually. With a fault and a cold burst, 7 of 300 missed a check: most had a second with
  17 or 18 snapshots. Their snapshots cost 200 times the default, and a worker that had not timed one yet attracted too many matches.
- The mechanisms were replaced in one commit, so the deleted ones have no ablation of their own. The named constants of these classes fell from 66 to 46.

# Shedding only what the CPU time requires

This continues [capacity-policy.md](capacity-policy.md), [overload-recovery.md](overload-recovery.md) and [move-planner.md](move-planner.md).

## Problem

Near saturation, `peak_failover` lost more snapshots than its CPU time explained, and ticks started up to 90 ms late at p99. A temporary trace of
each worker's plan, busy share and tick delay per 100 ms showed why. These figures are from real processes at 9f4e6aed.

| Question | Finding |
| --- | --- |
| Is a worker idle while it sheds? | Yes. Survivors sent 22 to 35 snapshots/s at a busy share of 0.68 to 0.85, for seconds. The ramp to the minimum rate included the reserve for a further failure, although nothing was being refused. 0.4.0 has the same ramp, but its cheaper ticks stayed below it. |
| Does the rate oscillate? | No, but it ratcheted. Each decrease by one restarted the 500 ms before an increase. |
| Is the load even after a failure? | Within one match of the mean. |
| What do the reactions cost? | In 1.2 s, each of three survivors spent about 110 ms outside its worker, on forks, games, checkpoints and the store. For 300 ms, the worker is also full at about 20 snapshots/s. |
| Why are ticks late? | A pending encode blocked its match's next tick, and a backlog still had to deliver 30 snapshots/s. |
| Why do matches move in a stall? | One takeover marks a machine as slow. Its releases were then late because its standbys had stalled too, so it handed all eight matches to a stalled standby. They stopped for 400 ms. |

## Changes

"Simulated" figures without a scenario are from the change's test in `BusyClusterTest` or `LoadBalancerTest`.

| Change | Without | With |
| --- | --- | --- |
| An encode is dropped when its match's next tick is due, unless 22 per second need it. The newest runs first. This replaces the rule that skipped all snapshots in a backlog. Real, 14 matches per core, one run each, before the next row: tick start delay p99, and snapshots/s | 92 ms, 44.0 | 14 ms, 44.2 |
| The ramp includes the reserve only for 30 s after a refusal. The same runs, with its first version: snapshots/s | 44.2 | 50.9 |
| The same, simulated: the survivors' busy share | 0.87 to 0.89 | 0.94 |
| Only a reported decrease delays the next increase | Not measured alone | |
| The cooldown after a handover does not apply to an overloaded sender, and a receiver counts its recent costs. Simulated `shared_hosts` with 90 matches, seeds 1 to 3: view lag p99, ms | 2,342, 1,782, 2,543 | 264, 200, 1,260 |
| The same: schedule resets | 6, 8, 20 | 0 |
| A worker whose snapshots reach some client moves a match for probes only once, and only to a healthy worker with room. Simulated, four outages of a match's own clients: moves | 10 | 1 |
| For 500 ms after a pause, late releases are no evidence against the primary. Simulated: handovers | 3 | 0 |
| A second stall of a failure timeout within 15 s marks the machine as slow, and a lasting mark outweighs any load in placement. Simulated, one of six nodes loses 8% in stalls of 80 ms, two seeds: rebuilt standby sets | 72, 84 | 63, 68 |
| The same, simulated with loaded peers: standbys removed in six further stalls | 28 | 0 |

With the first four rows, `shared_hosts` with 90 matches rose from 26 to 32 snapshots/s.

The next table has these changes alone, on 9f4e6aed. It is from real processes on an idle family 25 VM, with two clusters at a time on 16 cores each, and
three alternating runs. `peak_failover` ran for 15 s with 90% light bots, and the pause and the stall hit 27 matches on three nodes.

| Workload | Snapshots/s before | After | Tick start delay p99 before, ms | After |
| --- | --- | --- | --- | --- |
| `peak_failover`, 10 per core | 55.0, 54.0, 56.0 | 43.8, 52.7, 55.4 | 8.0, 5.9, 6.4 | 4.3, 3.7, 3.8 |
| 12 per core | 44.7, 39.4, 39.8 | 34.9, 40.6, 42.1 | 10, 38, 47 | 123, 57, 23 |
| 14 per core | 32.5, 27.5, 24.4 | 33.4, 31.2, 33.0 | 36, 105, 96 | 21, 21, 103 |
| One node pauses for 0.3 s | 53.6, 54.2, 54.0 | 53.9, 56.4, 55.3 | 162, 192, 19 | 58, 3.3, 67 |
| All nodes lose half of 1.5 s | 54.2, 55.3, 52.4 | 50.5, 52.1, 53.2 | 464, 275, 205 | 604, 472, 501 |

`overload` passed three runs of three, against two before. The host withheld five times as much time in the first run after. **At 10 and 12 per core the rate did not improve.** Those survivors had little idle time
to gain, so the rate there is set by the CPU time per tick. The stall was worse, with 21 changes of primary against 2 to 8. A worker that could still drop snapshots no longer
reported that it was behind, so its peers were probably quicker to replace it. It now does in an interval with a tick over 25 ms late. That gave 10 and 22 changes against 23 and 22 on another
host, which proves nothing, and eight simulated seeds showed no difference before.

Together with the other speed work up to b804c677, on a shared Zen 5 VM with four nodes and 97% light bots, one run each: 12 matches per core got 58.0 snapshots/s and
4.4 ms, against 56.1 and 19 at 9f4e6aed. 14 per core got 58.4 and 2.9 ms, against 39.2 and 15.

## Wrong guesses

- **Deleting the ramp.** `overload` requires half of its seconds at 30 snapshots/s or fewer, and a worker near the minimum rate has nothing left to drop. A narrow ramp without the reserve stays.
- **Starting the ramp when a nearly full worker is asked for a match.** In a region, that is every worker in every minute.
- **Counting optional encodes as a full worker's load.** Every worker at 97% then looked behind, and got no assigned takeovers: seven of twelve matches ended on one survivor.
- **Letting any encode precede a standby's frames.** A full worker then applied them 155 ms late, and a draining primary's handover to it timed out five times. An encode that has waited now yields to them.
- **Setting the rate by the steady costs,** and leaving the rest to dropped encodes. It gave 50.7 against 48.0 and 50.9 snapshots/s, which is within the noise.

## The limit on real processes

One run per cell, with the other speed work of the same time and without the last two corrections above. The machine ran builds on its other cores, and its speed varied by 20%.
Four nodes have one core each, and 98% of the bots are light. The pause lasts 0.3 s, the killed node restarts after 1 s, and in the stall all nodes lose half of 1.5 s.
**No cell had a disconnect, a schedule reset or a violation.** A cell has the mean snapshots/s over 12 s, the lowest second of any client, and the time from the end of
the fault until the rate was back at 93%.

| Matches | Load at the full rate | Pause | Kill | Stall | Drain |
| --- | --- | --- | --- | --- | --- |
| 48 full | 0.83 to 1.04 | 54, 20, 1.7 s | 54, 19, 3.0 s | 50, **4**, 2.0 s | 45, 20 |
| 72 full requested, 53 to 61 admitted | 0.95 to 1.02 | 48, 20, 2.2 s | 45, 19, 4.0 s | 43, **8**, 8.0 s | 26, 19 |
| 260 with two players requested, 224 to 253 admitted | 0.80 to 0.91 | 48, 20, 4.7 s | 46, 20, 3.5 s | 33, **2**, **not in 9 s** | 37, 19 |

A drained node returned too late to time the recovery. In the one run that was traced, the drain took 6.5 s, and the node had eight matches again 3 s after its return.
Three nodes with two workers and 66 matches had no disconnect either, but their bots were up to 80 ms late, so their rates say nothing. Half the load was not run.

| On the same machine | Result |
| --- | --- |
| 280 small matches at a load of 0.77, one node pauses | 57.9 views/s from 10 to 20 s later, and 97 changes of primary |
| The pause with 30 and 33 full matches on three nodes | 57.9 and 57.2 snapshots/s, none below 20, and 119 and 112 ms at p99.9 without exclusions. Before, with 30: 55.9 and 136 ms |
| The stall with 33 matches, two runs | 55.2 and 53.8 snapshots/s. In the run that recorded it, only the two seconds of the stall had fewer than 20. One client resumed late. |
| `overload`, four runs | One passed. Two had 2 and 8 client-seconds below 20 during the burst. One of those had a handover for probes, which a full successor now prevents. One had two takeovers at a low load, before the burst. |

After the [fixes for starved machines](bugs/standby-behind-a-queue.md), the three scenarios ran again on six cores of a busy VM: three for the nodes, and three for the
store and the bots, of which 98% were light. The pause and the stall hit 24 full matches. Each row has three runs.

| Scenario | Result |
| --- | --- |
| The pause | All passed: 59.3 to 59.8 snapshots/s, and 99 to 101 ms at p99.9. A fourth with 90% light bots had 236 ms, after 22 further changes of primary that began 15 s after the pause. |
| The stall | All kept their bounds, with 53.4 to 56.5 snapshots/s and 7 to 12 changes of primary. 259 to 657 client-seconds were below 20. In the fourth run, one client resumed late. |
| `overload` | None passed: 673 to 1,589 client-seconds were below 20, from the burst on. The bots were 150 to 222 ms late at p99, so the cause is open. It passes in the simulator. |
| 264 to 360 small matches on four nodes, one pauses | 53.9 to 56.5 views/s from 20 to 30 s later, 135 to 197 changes of primary, and no disconnect |

## What stands in the way

- **The second after a failure.** Where the ticks and the minimum rate alone need over 80% of a survivor, its takeovers make ticks late, and no snapshot is left to drop.
- **Small matches save nearly nothing at a lower rate.** A tick without snapshots still runs an encode and a release, whose time counts as the cost of the remaining snapshots: 39 us each at 21 per second,
  against 26 at 60. A worker at a load of about 1 therefore stays near the minimum rate.
- **A worker whose ticks and minimum rate do not fit falls behind** until it has handed matches over, one per 100 ms, because the minimum rate has priority over the schedule.
- **A throttled primary on two machines** misses the time to resume in 13 of 150 seeds of `tests/simulation/slow_machines/two_machines.toml`, against 7 before. In the traced seed, the standby
  suspects it after 0.5 s, but does not seal for 420 ms, probably for lack of an answer of its voter. A burst of frames then ends the suspicion. Excusing only the first silence in a row gave 12.
- **A worker without replicas cannot see its own stalls.** Its slow mark expires after 15 s, and it gets a few standbys again. This was [fixed later](bugs/empty-slow-machine-gets-standbys.md).

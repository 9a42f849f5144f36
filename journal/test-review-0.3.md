# Review of the tests that changed for 0.3

## Problem

When a fault test fails, the system is fixed; a wrong test is replaced by one as strict. Since 44952ff, several excuses had entered
the scenario checks after seeds failed, and three redesigns had removed tests. Someone who wrote none of that code reviewed each.

## Method

Each removed or changed test was run in its old form against the new code. Each new excuse was removed or narrowed, and the sweep was run with
its condition forced into every seed. All figures are simulated.

## Excuses in the checks and the sweep

| Change | Verdict | Outcome |
| --- | --- | --- |
| A misdeclared game excused every abort | Loosening. It would have passed an abort without any fault. | An abort is excused only if the primary is lost within 500 ms of a divergence, when no standby has the state. 4,500 misdeclared seeds pass. |
| Any level load, even of 10 ms, excused every stall and disconnect of a match with one replica | Loosening. It turned the 2 s check off for `standby_count = 1`, with no limit on the stall. | A load under 500 ms excuses nothing. A longer one adds its own time to the deadline, and excuses no disconnect. Of 4,500 seeds with a load, one fails: 4630 has a second with 18 snapshots after two handovers under a slow etcd. The stall itself is open (1). |
| A deleted record and a restart of any node excused an abort | Loosening that hid a fault. A restarted node restored the record from its stale copy, and so aborted a healthy match (seed 3695 with a forced deletion). | Fixed: that node first waits 5 s for the primary. The excuse is gone, and 3,000 seeds with a deletion pass. |
| A deleted record and any fault of etcd excused an abort | Loosening. No seed needed it. | Removed. |
| A deleted record excused every failed request for 5 s | Loosening. The faults behind it had been fixed. | Removed. |
| A deleted record and a fault of the primary or only standby excuse an abort | A second failure: no change of configuration can commit without the record. | Kept. A handover is enough, which is open (4). |
| The sweep deletes only records that are 12 s old | Hides a fault, not only a limit of the checker. Without it 7 of 1,500 seeds fail. | Kept, because a late write to etcd cannot be recalled. Open (3). |
| An abort is excused if the primary is hit while its only standby lacks older events | A second failure, but one that the design meant to survive. | Only a loss of the primary counts now, not any fault of it. Open (2). |
| The API's events were not compared in a run with a destroyed and a slow or full disk | Two failures justify it, but it skipped matches that ended normally. | Only aborted matches are skipped. None of 12,000 runs needed the skip. Open (5). |
| The sweep limits the bandwidth of a standby, but not of a primary | Hides a fault: 10 of 600 seeds fail with it. | Open (6). |
| Resumption needs an input acknowledgement as well as a view | Stricter. Against an external cluster a miss is now reported when play resumes; a client that never does fails the drain. | Kept. |
| A refusal needs the minimum rate at the clients' sockets | Stricter, because the node's own report is still required. A worker without a client gives no evidence. | Kept. |
| A divergence of a misdeclared game is excused; a disk counts only once its history is durable | The first is by design, and the second is stricter. | Kept. |

No seed, workload or bound of an existing scenario file changed. The sweep's new draws follow the old ones, so each seed keeps its faults,
except for the at most 1.5% that become overload scenarios.

## Tests

| Test | Verdict | Outcome |
| --- | --- | --- |
| `SlownessScoreExpiresWithoutSamples`, removed | Loosening that hid a fault. A slow worker without replicas has no peer to probe, so it stayed slow until its next match. | Fixed and restored. |
| `RecoveryIsQuickAndIsRemembered`, 13 samples instead of 6 | Loosening. | The threshold is changed and 6 restored. `ThrottledMachineHandsOver` still holds its 2 s on 200 seeds. |
| `LinkTooSlowForTwentySnapshots…`, 5,000 ms instead of 1,500 on a link half as fast | Loosening, and not needed. The old link is now held to 300 ms. | 1,500 ms restored. |
| `PauseOfTheProcessIsNotLoad`, `CreationWaitsForTheCostsOfAWaveOfJoinsToPass`, `PassiveStandbyOfAHeavyGameStaysPassive`, and two takeover tests of `PassiveStandbyTest` | Removed or replaced by other workloads, although they still pass. | Restored under new names, with the old workloads and limits. |
| `LateEventIsRepeatedBetweenTicksOnALossyLink`, removed with its mechanism | A deliberate [trade](event-timing.md), and weaker: 88 ms where the limit was 80. | The workload is restored with a limit of the next tick. |
| `NoPrimaryMovesDuringAWaveOfJoins`, `FullClusterMovesNoPrimaryIntoTheRoomThatAppears`, `KeepsTheLowestRateBetweenRefusals` | Obsolete. They assert the holds that the [capacity policy](capacity-policy.md) removes; the first two now see 1 and 3 handovers. | The replacements assert the new policy. |
| The other tests of `LoadController`, `CongestionController` and `SlownessDetector` | As strict in `CapacityPolicyTest`, `CostModelTest` and `PeerDelayTest`, by reading. | Kept. |
| `BurstOnAColdCluster…`, `BurstOnAWarmCluster…`, with more matches | As strict. Standbys no longer simulate, and the first now bounds each worker's load. | Kept. |
| The other tests of passive standbys, and `StandbyThatJumpsByUpdates…` | Obsolete with their feature. The one about archives has a replacement. | Kept. |
| `CatchUpLeadIncludesTheDurationOfALongTick`, whose tick cost starts later | As strict. The old form passes too. | Kept. |
| `ThrottledMachineHandsOver`, `StandbyWithOneFlippedBit…`, `BaselineFromBeforeTheJoinIsIgnored`, `ThinLinkGets…` | Stricter. | Kept. |
| `EventHoldTest`, `StandbyIssuesNoTokenAfterTheLastTick`, `LoadThatLosesPrivateStateIsRefused` | As strict. They follow the longer hold, the later answer to an end, and the later restore. | Kept. |
| The end-to-end tests of a stalled worker, which now stall the primary; a crash in a load, now SIGABRT instead of SIGSEGV | As strict. A standby may not run the game, and both signals have one handler. | Kept. |
| `RecordThatARestartedStandbyRestores…`, changed in this review | After the fix above, the primary would win its race. | The live members are now cut off, and the test asserts who restored the record. |

## Open faults

The files were in `journal/open-faults/`, until each fault was fixed. Most come from the sweep, and depend on the exact timing.

| | Fault | Needs | File |
| --- | --- | --- | --- |
| 1 | Play stops for 3.1 s with a load of 3 s. This breaks the promise of 2 s after one failure. | `standby_count = 1`, or a second failure during a load | `only_standby_load.toml` |
| 2 | A standby that is still fetching cannot lead, so the match is aborted. | Two failures with one standby, three with two | `fetching_standby.toml` |
| 3 | A second match takes the id, and the first one's saved events are only in orphaned files. | A deletion while a write of the creation is pending | `early_deletion.toml` |
| 4 | The match is aborted although all its replicas run. | A deletion during a handover | `deletion_in_handover.toml` |
| 5 | The API lacks a delivered event, which `match export` finds. | A removed standby, a destroyed disk and a power loss | `removed_standby_event.toml`, which fails only without `may_have_one_listed_copy` |
| 6 | Clients do not resume within 2 s. | One fault: a primary whose link drops much of its traffic | `throttled_primary.toml` |

Faults (1) and (2) have since been fixed: see [loading-standby.md](loading-standby.md) and [fetching-leader.md](fetching-leader.md).

The window of (2) opens only if the fetch takes over 500 ms while the match has no other standby. On a link of 1 ms, the fetch took 29 ms for
24,000 events (20 minutes at 20 a second), 274 ms for 240,000, and 488 ms for a million. So an ordinary match has no such window, and a longer one has the rest of its fetch.
The file opens it for a match of a minute, with a round trip of 24 ms, a slow disk and `resident_event_kib = 0`.

No test bounds the [tail on links below 400 kbit/s](send-policy.md#misses), which is worse than at 44952ff.

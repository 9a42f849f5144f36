# Review of the tests that changed for 0.3

## Problem

When a fault test fails, the system is fixed; a wrong test is replaced by one as strict. Since 44952ff, several excuses had entered
the scenario checks after seeds failed, and three redesigns had removed tests. A model that wrote none of that code reviewed each.

## Method

Each removed or changed test was run in its old form against the new code. Each new excuse was removed or narrowed, and the sweep was run with
its condition forced into every seed. All figures are simulated.

## Excuses in the checks and the sweep

| Change | Verdict | Outcome |
| --- | --- | --- |
| A misdeclared game excused every abort | Loosening. It would have passed an abort without any fault. | An abort is excused only if the primary is lost within 500 ms of a divergence, when no standby has the state. 4,500 misdeclared seeds pass. |
| Any level load, even of 10 ms, excused every stall and disconnect of a match with one replica | Loosening. It turned the 2 s check off for `standby_count = 1`, with no limit on the stall. | A load under 500 ms excuses nothing. A longer one adds its own time to the deadline, and excuses no disconnect. Of 4,500 seeds with a load, one fails: 4630 has a second with 18 snapshots after two handovers under a slow etcd. The stall itself is [fixed](loading-standby.md). |
| A deleted record and a restart of any node excused an abort | Loosening that hid a fault. A restarted node restored the record from its stale copy, and so aborted a healthy match (seed 3695 with a forced deletion). | Fixed: that node first waits 5 s for the primary. The excuse is gone, and 3,000 seeds with a deletion pass. |
| A deleted record and any fault of etcd excused an abort | Loosening. No seed needed it. | Removed. |
| A deleted record excused every failed request for 5 s | Loosening. The faults behind it had been fixed. | Removed. |
| A deleted record and a fault of the primary or only standby excuse an abort | A second failure: no change of configuration can commit without the record. | Kept. A handover was enough, which is [fixed](deleted-records.md). |
| The sweep deletes only records that are 12 s old | Hides a fault, not only a limit of the checker. Without it 7 of 1,500 seeds fail. | Kept at first, and removed with the [fix](deleted-records.md). |
| An abort is excused if the primary is hit while its only standby lacks older events | A second failure, but one that the design meant to survive. | Narrowed to a loss of the primary, and removed with the [fix](fetching-leader.md). |
| The API's events were not compared in a run with a destroyed and a slow or full disk | Two failures justify it, but it skipped matches that ended normally. | Narrowed to aborted matches, and removed with the [fix](deleted-records.md). |
| The sweep limits the bandwidth of a standby, but not of a primary | Hides a fault: 10 of 600 seeds fail with it. | The sweep now limits both. The fault is [mostly fixed](throttled-primary.md). |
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

## Second review

Another model, which also wrote none of the code, covered the changes from 2ca37d4 to 0915c14 and five earlier ones. No file in `scenarios/` changed.

| Change | Verdict | Outcome |
| --- | --- | --- |
| A level load excuses a stall only if each remaining standby is still loading | Looser than intended. The check also read later configurations, in which a promoted standby counted as new. So it excused every takeover with one standby and a load of 500 ms or more. | Fixed in 30617c2, with a test. In 3,000 seeds with a forced load, it had hidden no late resume. |
| After the loss of two disks, a match without its older events had no client checked | Loosening. Only the content of those events is unknown. | Fixed in ec5f2d6: inputs, order and the later events are checked. |
| After the loss of two disks, a result may lack events if it says so | Stricter. Such results were not compared at all. | Kept. |
| After `delete_all_keys`, a match may not exist if it has delivered no event | A new excuse, for a new fault. It needs both conditions. | Kept. Open (6). |
| Records of any age are deleted; primaries are throttled; overload is combined with a fault | Stricter. The limit is left out with fewer than three working machines, where a match needs that link, and with a misdeclared game, which 40 runs did not show to be necessary. | Kept. |
| `HandoversThroughASlowStore…` allows a second with 16 snapshots, and checks the total on five seeds | Looser per second, and stricter in total. The old form held only by its seed: it fails 44 of 200 seeds at 44952ff, and 57 now. The new form fails when late ticks are not encoded, which is the rule that it guards. | Kept. Open (4). |
| The replication fixture lets a restored record have a lower term, or list a discarded replica | Needed for runs with a deletion, which are new. The term must still reach the last one that had a primary. | Kept. |
| `BurstOnAFreshCluster…`, three load times instead of two | A deliberate trade: a level that crashes now ends one node, not three. But no test kept the old limit, and `CreationSurvivesTheLossOfEachLoadingNode` got a warm-up. | Restored in ef7f704: two load times for a known level, and the loss of each node for a new one. |
| The late event, 88.7 ms instead of 80 | Looser, for a measured [gain](event-timing.md). The limit is the next tick plus 2 ms, so one more tick fails. | Kept. |
| `RecordThatARestartedStandbyRestores…` | Stricter. The next test keeps the old workload, and requires that the match goes on. | Kept. |
| `CapacityPolicyTest` with the quadratic ramp | As strict. The old input remains with its new rate, and a new row fixes the ramp. | Kept. |
| `allow_abrupt_exit` | It turns off only the reports of unjoined threads and of calls in a signal handler. A data race still fails the test through the node's log, and ctest gives each test its own process. | Kept. |
| `EventHistoryTest`, `GameLoadTest`, `DirectorTest` on level loads, `EtcdGatewayTest` | Stricter, or as strict: the match must now play and save where it could stall. | Kept. |
| `JunkDatagramsTest` requires no `takeover_started` instead of term 1 | Looser by a handover, which is the designed response of a machine that a flood makes slow, as under AddressSanitizer. Stricter in that a failed takeover counts too. No test now bounds the flood that a release build absorbs without a handover. | Kept. |
| `StandingQueueIsSlownessWithoutAnyProbe…` | Obsolete with its rule. The replacement has the same two outcomes for lost probes. | Kept. |

The changes to replication, the node, the journal, the match and the runtime were read for lost events, repeated inputs, forks, races and misuse of memory. These suspicions were wrong:

| Suspicion | Why it is wrong |
| --- | --- |
| A standby without a game keeps the default relevance rule, and shows the whole world after a takeover | The rule is set at the promotion, and the history does not depend on it. |
| A standby whose level never loads loses saved events | It keeps them with both kinds of frame. This is now a test. |
| With commits every 500 ms, an event is saved into a deleted segment | Every commit checks the last segment first, and a deleted one is restored from its descriptor. |
| Stored data of 44952ff is misread | Two matches with a failover, written by that release, give identical exports and replay to the same hashes. |

Forcing a condition into every seed found what the ordinary mix hides. None of these runs had a violation:

| Forced | Seeds | Failures |
| --- | --- | --- |
| A deletion | 3,000 | One creation was answered with `not_found`, which 52b570b fixes. Three of (6), and one of (3). |
| A deletion and a level load | 5,000, and 400 under AddressSanitizer | One of (3). |
| A slow or throttled machine, at ee166f6 | 2,500 | Four late resumes, and four more with a second below 20 snapshots: (1). |

Threads were reviewed by reading only. `bench/replication_cost.sh` now runs both sides at once, so its ratios do not compare with earlier ones.

## Open faults

The six faults of the first review are fixed, except for what (1) and (2) name. The files are in [open-faults/](open-faults). Run one with
`tickwire scenario sim FILE --trace`. Most come from the sweep, and depend on the exact timing.

| | Fault | Needs | File or entry |
| --- | --- | --- | --- |
| 1 | Play stops for as long as the primary's link is limited, 4 to 6 s in these runs. | A throttled primary, mostly after an earlier drain or crash: about 0.2% of such seeds | `throttled_primary.toml`, `throttled_primary_after_crash.toml`, [the known causes](throttled-primary.md#left-open) |
| 2 | Play waits for the rest of a level load. The checks excuse this. | The loss of a primary while its only standby loads. With `standby_count = 1`, a load follows a handover too, so one failure can suffice. | [Loading standby](loading-standby.md) |
| 3 | Some seconds have 16 to 18 snapshots. | A game that takes 70% of each tick, and over 10% loss between nodes | `heavy_game_with_node_loss.toml` |
| 4 | A second has 17 or 18 snapshots, and the next has the rest. | 20 ticks a second, and a handover through a slow etcd | `slow_store_handover.toml` |
| 5 | A second match takes the id of a running one. | The deletion of all keys, and further failures that delay the restoration past the wait: 1 of 100,000 seeds | [Deleted records](deleted-records.md#what-remains) |
| 6 | A match whose creation was confirmed does not exist. It has delivered no event. | The deletion of all keys, and the loss of its replicas before they have written a tick | The same |

No test bounds the [tail on links below 400 kbit/s](send-policy.md#misses), which is worse than at 44952ff.

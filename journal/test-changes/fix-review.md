# Review of the tests that the fixes of results, the store and overload have changed

An independent, model-run review read each change. These were its objections.

| Test or rule | Objection | Repair |
| --- | --- | --- |
| The checker's rule for a requested abort | It excused every incident of the 15 s before the abort. | It excuses only those that last beyond the request. |
| `StoreRecoveryTest.PassOfThePreviousDatabaseDoesNotCount` | It no longer had nodes that know the mode while their reports are dropped. | It has both phases. |
| `LayoutTest.ZoneThatHasReturnedIsUsedAgainAtOnce` | It no longer asserted `is_degraded`. | It has both assertions. |
| `PostgresTest.ReplyOfAnySizeArrivesInLargeTlsRecords` | Its range of sizes had shrunk. | It has both ranges. |
| `LightBotsTest.CauseTheTrafficOfFullBotsThroughLossAndAFailover` | The downlink had no bound per seed. | Each seed has 10%, and the mean of six has the former 3%. That is looser for seed 1. That different play causes the spread is a guess. |
| `UploadTest.MatchThatEndsDuringTheDeregistrationDoesNotFailTheDrain` | Its delay fell from 2,900 to 1,900 ms without a record. | None: the store's timeout is now 2 s, and the test tries four phases. |

## Acknowledgements on disk, drains and the journal's end

A later independent, model-run review read these changes.

| Test or rule | Verdict |
| --- | --- |
| `AcknowledgedInputOutlivesAPowerLossOfTheCluster` | As strict. The old wait could now be met by an older input. |
| `ExpiredAcknowledgementTest` | Weaker: its set-up synced the directories, so none of its four tests met deleted files that a power loss brings back. Repaired: only the test that needs the sync has it. |
| `ResultThatWasAcknowledgedAfterTheBackupGetsAFinalAnswer` | Stricter. |
| `LongestLogDrainTest` | Stricter. It keeps both former cases, and still has a drain that must fail. |
| `RequestAbortsAMatchThatHasNoMachineForAStandby` | Acceptable. It derives the expected reason from the result, so it need not reach `match_failed`. `saved_tick_test.cpp` and `peer_partition_test.cpp` still demand that reason. |
| `DamageToTheLastBatchIsReportedWithoutAStop` | As strict for a kill. The removed expected failures also stood for a power loss, after which that damage is still unreported. Only docs/journals.md says so, and no test shows it. |
| The bots follow `handle_input_replication` | As strict as before. But no scenario and no sweep seed checks the acknowledgement that a game now sees, neither its safety nor its delay. |
| `AbortDuringAFailoverReturnsTheLastTickAndHasACompleteResult` | It now has one standby, so no test has the longest log on another standby than the proposer. |
| The check of refusals (`was_at_minimum_rate`) | Looser: it excuses up to 300 ms above the minimum rate around a refusal, if the client had that rate before and after. The reason is sound, because the worker's limit was 20 throughout, and the check still demands that. No test of the checker pins the new bound. |
| `DeletionCheck` | Looser, and right. It accepts an event of a finished upload only if that event is served or read by the end of the run, and a test shows that it still reports the other case. |
| The first seed of `NoMatchIsRefusedAboveTheMinimumRate` | No loss. It is a search for an expected failure. |

It also read the arguments in [open-result-limits.md](../open-result-limits.md).

| Argument | Verdict |
| --- | --- |
| A rollback shorter than a heartbeat | Not a proof for every design, because it assumes that X tells only its voters. If X confirms only after a majority of the nodes that the id's hash selects know the id, Y can tell the runs apart under the partition too. Alternatively, a new PostgreSQL timeline or start time can start recovery mode on a store without a synchronous standby. Both cost availability, so the bug is open by choice. |
| Older events while both their holders are down | Agreed. |
| Layouts that leave one machine for replicas | Agreed, while a `witness_only` node stores no frames. |
| A witness that returns after its match was pruned | "Cannot" is too strong: a prune could keep the incarnation as a tombstone. That would cost more than the entry does. |
| A list while a zone is cut off | Agreed that the listing node cannot tell. A third design is missing: confirm a creation only once the store or a majority of the nodes has it, and let a list need a majority. It gives up creations on the isolated side. |
| `may_lack_events` after a power loss, and an end on old disks | Agreed. |

# Review of the tests that changed for 0.4

When a fault test fails, the system is fixed, and the test keeps its limits, timing, workload and seed. A test that was
itself wrong is replaced by one as strict. This page records an independent, model-run review of the tests, which applied
that rule to every change of an existing test, fixture or checker since 5491534. The review only read the code and ran
nothing. A second such review found the rows of `CreationBurstTest`, `SlowMachineScenarioTest` and `CertainAbsenceTest`,
whose original forms were then run. No file in
`scenarios/` changed. The checks of scenarios did: they cover results and deletions now, and they
[waive less](../docs/scenarios.md#checks-of-every-run).

| Test or fixture | Change | Verdict |
| --- | --- | --- |
| `GameLoadTest.BurstOnAFreshClusterWaitsForTheFirstLoads`, `BurstOfAKnownLevelTakesFourLoadTimes` | The limits rose from three and two load times to four. | **Weakened.** The old limits were right. The rise is a cost of [loading on the primary first](bugs/load-crash-spreads.md). It is not repaired, so `CreationTimeKnownIssueTest` has both old limits as expected failures. `kMaxCreationTime` is 5 minutes, and such a burst succeeds with loads of 59 s (`BurstOfTheLongestLoadsSucceeds`). |
| `ExpiredRecordTest.HolderThatReturnsAfterTheRetentionDeletesItsCopy` | It lost the assertion that the expiry leaves no tombstone. | Weakened at first, and as strict again: the assertion is restored. |
| `SeatTest.ClientThatMissedItsEndLearnsTheReasonAfterItsSeatIsReused` | Its `kKicked` case runs without events. | Rightly replaced for `kKicked`, which a client that lacks events must not get; `SessionEndTest` has that case. The `kReplaced` case was weakened in the same way at first, and has its events again. |
| `GameLoadTest.CreationSurvivesTheLossOfEachLoadingNode` | The limit rose from one load time to two, and the kill no longer meets a loading standby. | A looser limit in a fault test, accepted as the recorded cost of that fix. The old limit required parallel loads, which let one creation crash three nodes. The unchanged `CreationOfANewLevelSurvivesTheLossOfEachLoadingNode` kills in both phases, with this limit. |
| `GameLoadTest.StandbysLoadConcurrentlyAfterThePrimaryWhileAnotherMatchPlays`, `RepeatedRequestsWaitForOneLoad` | A creation takes one more load time. | Rightly replaced, for the same reason. The margins are unchanged. |
| `CreationTest.FullWorkersRefuseTheMatchAndItsFirstStandbyIsRemoved` | The workers become full once the first standby is placed. | As strict. That placement now follows the primary's load, and the assertions are unchanged. |
| `StateFramesTest.FormerPrimaryLeadsAgainOnlyWithANewInstance` | It expects a takeover within 400 ms instead of none for 800 ms. | Rightly replaced. The wait was [the bug](bugs/standby-cannot-take-over.md). The self-checking game still fails the test if a used instance is restored. |
| `FailoverTest.JoinThatWaitsAtAStandbyTakesOneRoundTripAfterThePromotion` | The client stays, and its join may take a round trip and a tick. | Rightly replaced. It required [a seat for a client that had gone](bugs/seat-of-absent-player.md). |
| `MatchTest.UsedTokenIsEvictedOnlyLongAfterItsExpiry` | It presents 1,200 tokens instead of 200. | As strict. Eviction now starts at 1,024 records. It also checks the latest evicted expiry. |
| `EtcdGrpcTest.UnexpectedReplyIsAnErrorAndNeverAMissingKey` | One complete message without trailers is accepted. | Rightly replaced. It required [a valid reply to be discarded](bugs/grpc-trailers.md). Five other bodies must fail. |
| `PartialCopyTest.CopyOfAnEarlierMatchWithTheSameIdIsNotMerged` | It compares the whole summary, and expects both files. | Stricter. |
| `ExpiredRecordTest.LedgerEntryDoesNotApplyToALaterMatchWithTheSameId`, and its fixture | It looks for a ledger entry instead of a tombstone. The earlier release's record has no incarnation. | As strict. That record still leaves a tombstone, so the test covers both. |
| `LostRecordTest.MatchWhoseIdIsTakenAgainLeavesItsEventsOnDisk` | The other match has another incarnation. | As strict. Otherwise it would be the same match. |
| `ManyRecordsTest` | Matches whose records say acknowledged are first acknowledged through the API. | As strict. A forged flag no longer deletes a copy. Counts and limits are unchanged. |
| `RetentionTest.EachCopyKeepsTheStoreUnderWhichItWasWritten` | It checks the new backup file, and removes it before the old assertions. | Stricter. |
| `UpgradeTest` | It also runs on data of 0.3.0, and expects acknowledged files to be deleted. | Stricter. The data of 0.2.0 is unchanged. |
| `CommandLineTest`, `DeploymentTest`, `EtcdClientTest`, the test server, `MemoryFileSystem` | Shared code moved, and assertions and faults were added. | As strict. |
| `ReplicaCluster` | Its invariants apply only to match records, and it has no second zone to offer. | As strict. The other keys are new. |
| The simulator | It has new faults, gives no request to a stopping worker, and keeps one `ArchiveStore` per process. | As strict. The runtime routes requests and keeps its store in the same way. |
| The sweep's generator | At most one seed in 500 first plays 65,536 ticks, without churn. | As strict. The draw is the last one, so all other seeds keep their scenarios. |
| The tests of known issues | New | Each has its assertion inside `expect_known_failure`, on a set-up that matches its entry in the README. All are deterministic, except `ApiKnownIssueTest` and `UdpClientKnownIssueTest`, which use real sockets in a fixed order. One test expected the record of an unacknowledged result to expire, which would have hidden that result; `PlayResumesIfThePrimaryFailsWhileTheStoreIsFull` rightly replaces it. The README marks the known issues that have no test. |
| `CreationBurstTest.RestartedWorkerAdmitsNoMoreThanItCanServe` | It ran 20 seeds as a known issue, and 3 after the fix. | Weakened at first, and as strict again: both tests of the suite run seeds 1 to 20, and pass. |
| `SlowMachineScenarioTest.PrimaryWhoseCpuIsTooSlowForOneMatchHandsOver` | It ran for 8 s as a known issue, and 6 s after the fix. | Weakened at first, and as strict again: it passes with 8 s. |
| `CertainAbsenceTest.ResultIsNotDeniedRightAfterARestoreUnderRunningNodes` | The fix delayed its backup by 1 s. | Its timing is restored, and it passes. `ResultIsNotDeniedRightAfterARestoreOfALaterBackup` keeps the delay. |
| `TakeoverAfterHandoverTest` | As a known issue, its scenario got more loss and 500 seeds. The fix then ran only 60 of them. | Weakened at first. It now runs the 100 seeds of the first scenario and the 500 of the second. |
| `TenThousandTicksGiveTheSameHashWithEveryCompiler` | It expects another hash. | As strict. The expiry of a former seat holder's spawn keys changes the simulation. |
| The sweep's waiver while a requested end waits for etcd | New | Stricter than the earlier one, which covered everything after the request. It ends 3 s after etcd has returned, but does not verify that the last tick had run. |
| The sweep's mark for a takeover that waits for etcd | New | Too wide at first. The fault of the primary and the incident must now meet the same outage. It does not verify that a takeover had begun. |

## Six later commits

Another independent, model-run review read these commits and ran nothing. No assertion, limit, workload, seed count or
waiver is weaker than before.

| Commit | Change to an existing test or check | Verdict |
| --- | --- | --- |
| 9a67ef5 | `DeposedPrimaryDoesNotResumeAfterARestore` runs 200 seeds instead of 60. | Stricter. |
| 4063b91 | `TakeoverAfterHandoverTest` runs 100 and 500 seeds instead of 60. | Stricter. The 500 include the 60, and both scenarios equal their earlier files except for comments. |
| 4063b91 | The mark for a takeover that waits for etcd requires one continuous outage. | Narrower, with one exception. It samples etcd 2 s after the primary's fault, so an incident that is over by then can be marked for an outage that began after it. |
| c85fd11 | `ResultIsServedAfterABackupThatNamesNoneOfItsHolders` is a normal test. | Stricter. The set-up and its 20 s are unchanged, and it also checks the events, the phase and a restart. The new expected failure has a narrower case. |
| d38b77a, 6981b78, 0de66d6 | None | They only add tests. `ExpiredAcknowledgementKnownIssueTest` replaces no passing test. |

## Tests that were loosened for 0.3, or pass by their seed

The [review for 0.3](test-review-0.3.md) kept these. Each broken limit now has an expected-to-fail test. None of their
causes is fixed. All counts are simulated.

| Test | State | Expected-to-fail test |
| --- | --- | --- |
| `LowRateLinkScenarioTest.NewPrimaryDoesNotFloodTheLink` | A client resumes late with 2 of seeds 1 to 66. | `LatencyKnownIssueTest.PlayResumesOnAThinLinkAfterAFailoverWithAnEventStorm`, at 300 kbit/s, where most seeds fail |
| `FullClusterTest` | 4 of 640 runs fail, with seeds 1 to 160 for each shape. In the three that were inspected, one survivor had a load of 0.99, and the others 0.76 to 0.81. | `FullClusterKnownIssueTest`, with six matches on three nodes, where 6 of 18 seeds fail |
| `SimulationTest.HandoversThroughASlowStoreSkipNoSnapshotAtTheLowestRate` | Its old form asserted 20 snapshots in every second for one seed. | `OverloadKnownIssueTest.HandoverThroughASlowStoreKeepsTheMinimumRate` asserts that for up to 100 seeds |
| `JunkDatagramsTest` | It allows a handover, and has a failure timeout of 1 s. | `FloodKnownIssueTest.JunkDatagramsMoveNoMatch`, with the default timeout |
| `EventLaneTest.EventLostInAnOutageArrivesWithTheFirstTickAfterIt` | The event takes 88 ms, and the old limit was 80. | `EventLaneKnownIssueTest` |
| `GameLoadTest.BurstOnAFreshClusterWaitsForTheFirstLoads` | Its first limit was two load times. | `CreationTimeKnownIssueTest`, which already fails with three |

## The commits after 0de66d6

Another independent, model-run review covered the commits up to eb203e4. Those that are not listed only add tests, or leave them
unchanged. No limit, seed count or waiver is weaker than before.

| Commit | Change to an existing test or check | Verdict |
| --- | --- | --- |
| a9aa0aa | `EntriesOfEarlierRunsAreKeptForADay` appends in every hour, instead of skipping from hour 1 to hour 25. | Rightly replaced. The skip cannot be told from [a step of the clock](bugs/acknowledgement-log-clock.md), and both sides of the boundary are still asserted. It left no test that a quiet node deletes its files, so `LogWithOneEntryPerDayStaysBounded` was added. |
| 4bc364e | `RateReturnsWithinASecondOfARefusal` checks the node that the error names, instead of node 0. | As strict. The refusing node must be at 20 snapshots per second, and all nodes must recover in 1 s. |
| 4bc364e | `MatchOutlivesTheLossOfTheStoresRevisions` starts at a higher revision, and had five nodes instead of six. | The higher revision is right: the bug is open, and the assertion is unchanged. The smaller cluster had no stated reason, and has six nodes again. |
| 4bc364e | Two expected failures are normal tests in `UnnoticedRestoreTest`. One starts after 5 s instead of 1 s. | Stricter. A new node denies no match in its first 3 s, which could have hidden the bug. |
| 4bc364e | The sweep has no mark for `not_found` after a restore. | Stricter. |
| 9f21f99 | The mark for a takeover that waits for etcd has one more condition. | Narrower. It removes the exception noted above. |
| be9492e | `CrashingPlayersTest` wraps its game, and the test server has one more command. | As strict. The new test accepts four lost nodes, and the limit of three remains as an expected failure. |
| 5d6c50f | `ServedRangeAfterRestoreTest` also runs with an alarm. `ResultThatMayLackEventsIsReadableDuringAnAlarm` is a normal test. | Stricter. The latter now reads the whole archive during the alarm. |
| 8066456 | `LaterMatchWithTheSameIdIsServedAfterARestore` is a normal test. | Stricter. The new expected failure uses an earlier backup. |
| 117724f, 7aa3dcd, 20bd64a, 6619c38 | Fixtures have a list of stopped nodes, a second motion, a clock speed that defaults to 1, and a count of read bytes. | As strict. |
| 8bdc5a5, cc1afb8 | A scripted etcd member can have an alarm, and the simulator can block one path. | As strict. Both are off by default. |
| f1a1afb | `CutLinkTest` replaces the expected failure for a node without a link to the primary. | Stricter in its requests, but it lost the old case: a route that the test caches, and then blocked output. `NodeWithACachedRouteAndBlockedOutputIssuesAToken` restores it. |

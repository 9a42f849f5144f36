# Test changes for the SQL store and the import

Replacements are in `tests/store` and `tests/migration`, unless a row says otherwise.

| Old test | Change | Reason and replacement |
| --- | --- | --- |
| `EtcdTest.AgreesWithTheMemoryStoreOnRandomRequests` | Deleted | The simulator runs the production queries. `StoreConformanceTest` runs fixed, not random, requests on all three stores. |
| `EtcdTest.ExactlyOneOfManyConcurrentWritersWins` | Ported | `PostgresTest.ExactlyOneOfManyConcurrentRegistrationsWins` |
| `EtcdTest.WritesGoOnAfterTheLeaderIsPausedOrKilled` | Ported | `PostgresTest.ConfirmedWritesOutliveAPausedAndAKilledPrimary` |
| `EtcdTest.LargeValueIsReadBack` | Ported | `StoreConformanceTest.LargestUploadIsReadBack` |
| The 3 other `EtcdTest`, 4 `EtcdAlarmTest`, 3 `StatusRefresherTest` | Deleted | Guards, revisions and alarms are gone. |
| `EtcdGatewayTest`, `EtcdGrpcTest` (an unexpected reply is never a missing key) | Ported | `PostgresTest.DamagedRowsGiveDataLoss`, `DeposedPrimaryDeniesNoMatchAndIsLeft` |
| `EtcdClientTest`: the 6 tests of foreign members and majorities | Deleted | Each transaction checks the cluster's name and the store's id: `PostgresTest.WrongDatabaseIsRefused`, `WrongStoreTest`. |
| `EtcdClientTest.AttemptGoesOnlyToItsMemberAndEndsWithItsTimeout`, `ClientStartsWhileAMemberIsDown` | Ported | `PostgresTest.VisibleButUnreplicatedCommitConfirmsNothing` has the timeout, and a first connection past a dead server. |
| `EtcdClientTest.RefusedConnectionFailsBeforeTheTimeout`, `InjectedFaultsDropTheRequestOrOnlyItsReply` | Ported | `StoreClientTest` |
| `EtcdClientTest.DestructorAnswersPendingRequests` | Changed | The dispatcher has its own timeout, so the destructor answers none: `PostgresTest.DestructorAbandonsARequestInProgress`. |
| `SilentEtcdConnectionTest.IsReplacedAndClosed` | Ported | `PostgresTest.SilentConnectionIsReplacedAndClosed` |
| The 16 `StoreDispatcherTest` | Deleted | No failover waits for the store, so priorities and repeats are gone. Two new tests cover the dispatcher. |
| `UpgradeTest.NodesServeTheResultsAndEventsThatTheReleaseStored` | Ported | It runs `migrate` first, also for 0.4.0. The import deletes no file, so it expects `not_found` after an acknowledgement instead. |
| `UpgradeTest.UnacknowledgedResultsOutliveTheRecordRetention` | Deleted | Records no longer expire. `StoreConformanceTest.PruningDeletesOnlyAcknowledgedMatchesAndBlocksTheirReturn` |
| `OlderReleaseTest`, `OlderReleaseKnownIssueTest`, 5 `MixedReleaseRestoreTest`, `MixedReleaseKnownIssueTest` | Deleted | Old nodes never join a cluster. `ReleaseMigrationTest.IdsAreReservedFirstAndDirectoriesFollowInAnyOrder`, `MigrationTest.ResultIsImportedWithOnlyItsClaimOrWithoutKeys` |
| `OlderReleaseCopyTest` | Ported | `ImportPlanTest.TombstoneExcludesEarlierCopiesAndThoseWithoutACreationTime` |
| 6 `MovedMatchTest`, 5 `StaleMemberTest` | Ported in part | Only the import identifies copies without an incarnation, so the cases of restart orders are gone: `MovedMatchTest`, `ImportPlanTest`, `ReleaseMigrationTest.DumpFromBeforeTheEndOfAMatchStillGivesItsResult`. |
| `MovedMatchKnownIssueTest` | Now passing | `MigrationTest.ResultIsServedUnderItsIdAfterABackupThatNamesNoneOfItsReplicas` |
| 3 `UnrecordedDefaultsTest`, 2 `UnrecordedDefaultsKnownIssueTest` (in `tests/node`) | Ported | The row is written as the import writes it. The expectations are unchanged, and the last two still fail as expected. |

# Changed tests of the backend's requests

| Test | Change | Reason and replacement |
| --- | --- | --- |
| `CutLinkKnownIssueTest` (3 tests) | Now passing | Witnesses relay calls, and the store serves results. |
| `ApiKnownIssueTest.ConnectionSurvivesAFloodBeforeItsFirstRequest` | Now passing, changed trigger | Eviction is per source address, so the backend connects from another address than the flood. A flood from the backend's own address still closes it. |
| `ApiTest.BadBodyGetsASpecificError`, `NullCountsAsAbsent...`, `OpenApiTest.DescribesTheWholeLife...` | Ported | `match_id` is optional, and an unknown build gives 400. |
| `BackendRequestsTest.EveryNodeIssuesTokensWhileAFailoverWaitsForTheStore` | Ported | `...DuringAFailoverWithoutTheStore`: the client must now get its view during the outage. The match no longer stalls, so the refusal after a stall is gone. |
| `BackendRequestsTest.EndIsNotConfirmedForAMatchThatIsThenAborted` | Ported | The same partition now leaves the replicas a majority: `EndThatAPartitionedMajorityHasConfirmedStays`. |
| `RequestAnswersTest.LargeFleetLooksForLostMatchesSoonAfterItsStart` | Ported | It observes `StoreListStaleMatches`. |
| `ListingTest.OnlyALongPageIsParsedByABackgroundTask` | Deleted | Listings no longer run on a tick thread. |
| `StaleWriteTest.CreationSucceedsAfterARefusedAttempt`, `StaleWriteKnownIssueTest` | Ported; now passing | No marker refuses an insert. `CreationSucceedsAfter...` loses the request, loses the response, or delays the request. |
| `StaleWriteTest`: `StandbyKeepsAnAcknowledgementAt...` (2), `DelayedAcknowledgement...`, `FirstAttemptOfATakeover...` | Deleted | etcd's revisions. `DelayedRequestsKeepAnAcknowledgement` replays every request. |
| `EventPageTest`: `JoinedPageEndsAtTheSizeLimit`, `PageIsShortAndNotTheLast...` | Ported | Only a running match's pages cross a peer link, so they throttle its three replicas. The second's old trigger (100 kbit/s, 60 ms) now gives a full page, in `PageOfAFinishedMatchIsFull...` and, with a throttled primary, in `PageOfARunningMatchIsFullDespite...`. So the short page is tested with three running replicas at 500 kbit/s and 60 ms. With all three at 100 kbit/s, replication fills the links, and 0.4.0 gives `unavailable` too (journal/event-pages.md). |
| `LastPageTest` (3), `LostLongestCopyTest` (2), `LastPageKnownIssueTest` (3) | Merged | The same abort and losses now change no answer: `LossOfTheLongestCopyChangesNeither...`. The alarm case went with reads that write. `PageIsNotTheLastWhileOtherNodes...` covers missing uploads. |
| `StandaloneTest.AcknowledgementDeletesTheFile...`, `RestartOnAFullDisk...`, `AcknowledgedResultIsNotRebuilt...` | Ported | SQLite outlives the process, files stay for the retention, and the origins file is gone. |
| `StandaloneTest.Rebuild...` (2), `StandaloneLostCopyTest` (5) | Deleted | No read opens a file, and a restart frees no id. See `ResultAndAcknowledgementNeedNoFileAfterTheUpload`. |
| `CertainAbsenceTest`: `OldResultIsNeverDenied...`, `MatchThatTheBackupLacks...`, `RepeatedCreationAfterARestore...`, `RepeatedCreationRightAfter...`, `ResultIsNotDenied...` (2), `RestoredRecordRefusesOtherSettings`. `UnnoticedRestoreTest`: `NodeThatSawNoRevision...`, `...KeepsItsId...` (6), `ResultIsNotDeniedWhile...`, `NodeWithAnEmptyDisk...`, `HoldersThatRestarted...`, `BlockedMembersKeep...`. `UnnoticedRestoreKnownIssueTest` (6 of 7) | Merged, and **weaker for chosen ids** | No code detects a restore, so these fall under assumption A1. `LostRowTest` runs ten triggers three times. In recovery mode and with a generated id it asserts the old promise. With neither, it asserts only that the match keeps its phase and events. The 160-node variant tested sampling, and is gone. |
| `UnnoticedRestoreKnownIssueTest.CreationsThatOverlapARestoreStartOneMatch` | Reclassified (A1) | `...BothKeepTheirResults`. It also partitions the first match's nodes, because any other node that learns of that match restores its row. |
| `CertainAbsenceTest`: `RepeatedCreationOfAnEarlierReleases...`, `CreationsWaitForHolders...`, `OneLostRecordMakes...`, `StaleCopyDoesNotRestore...`, `NodeThatStartsRightAfter...`, `ExpiredRecordFromABackup...`, `RecordAloneDoesNotConfirmACreation`. `StoreIdentityTest` (3). `UnnoticedRestoreTest`: `FirstWorkerThatNotices...`, `MarkerOfAFailedWorker...`, `LossOfOneRegistration...`, `...DoesNotReserveAnExpiredId` (2), `BlockedMembersOfAnotherBuild...`, `FailedWorkersDoNotProlong...` | Deleted | Mixed releases, the creation barrier, the rollback marker, records written from copies, record expiry and the store identity are gone. |

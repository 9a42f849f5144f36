# Changed tests of the simulator and the scenario runner

None of these has run since its change. All files use the renamed `store` keys.

| Test | Change | Reason and replacement |
| --- | --- | --- |
| `WritesFailUntilAnotherLeaderIsElected` | Ported | The modelled promotion takes up to 3 s, and a request names no member. |
| `ElectionFailsAWaitingReadAndLeavesAWriteHanging` | Deleted | It modelled etcd. |
| `SomeWritesCommitWhenThePausedLeaderResumes` | Ported | All commit: `WritesCommitWhenThePausedLeaderResumes`. |
| `MinorityCommitsNothing`, `TimedOutWritesCommitEarlyLateOrNever` | Ported | They write heartbeats. |
| `DeletedRecordAndAbortOfLiveReplicasLoseNoEvent` | Ported | `DeletedRecordAndSilentReplicasLoseNoEvent` expects no abort. |
| `ResultThatLacksADeliveredEventFails`, `EachKindOfWrongAnswerFails` | Ported | Set-up only. |
| `DeletionThatLeavesOneCopyOfAReadResultFails` | Ported | `OnlyADeletionBeforeTheUploadFails` |
| `DeletionsAfterTheAcknowledgementPass`, `DeletionOfAnUnreadEventIsNoKnownIssue` | Ported | The test deletes the files, because nodes retain them. |
| `ServedRangeIsNoAcknowledgement` | Deleted | Reads do not write. See `AcknowledgementThatTheStoreLacksJustifiesNoDeletion`. |
| `EarlierRestoreDoesNotExplainARepeatedOffer` | Ported | A later restore permits the offer, which was a known issue. |
| `AcknowledgementOutlivesTheLossOfItsRecord` | Reclassified, unreviewed | Delivery is at least once: `ResultIsUnchangedAfterTheLossOfItsAcknowledgement`. |
| `EndOutlivesTheLossOfItsRecord`, `PlayResumesIfThePrimaryReturnsDuringAStoreOutage`, `HandoverThroughASlowStoreKeepsTheMinimumRate`, `PlayResumesIfTheStoreIsNearItsLimit`, `MatchEndsOnRequestWhileTheStoreIsSaturated` | Now required to pass | Voters decide without the store. |
| `HandoversThroughASlowStoreSkipNoSnapshotAtTheLowestRate` | Stricter | It allows no failure. |
| `GeneratesSevereFaultsAmidTheOthers` | Ported | It searches all faults, since those of witnesses come last. |
| `LateResumptionFailsOnlyWhileEtcdHasAMajority` | Stricter | `LateResumptionFailsWithOrWithoutTheStore` |
| `StallInAnEtcdOutageIsAKnownIssueOnlyIfTheOutageMetAFaultOfThePrimary` | Stricter | `StallInAStoreOutageIsNoKnownIssue` |
| `RestoreOfEtcdExplainsFailuresForFifteenSecondsOnly` | Stricter | `RestoreOfTheStoreExplainsNoFailure` |
| `EndThatWaitsForEtcdExemptsALowRateUntilEtcdIsBack` | Replaced | `EndWithoutAQuorumExemptsALowRateUntilTheVotersAreBack` |

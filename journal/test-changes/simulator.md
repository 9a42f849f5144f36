# Changed tests of the simulator and the scenario runner

All files use the renamed `store` keys.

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
| `EarlierRestoreDoesNotExplainARepeatedOffer`, `EachKindOfWrongAnswerFails` | Ported | The acknowledgement names the result's revision. |
| `WritesCommitWhenThePausedLeaderResumes` | Ported | It pauses all members, because a standby would be promoted within its 4 s. |
| `DirectorTest` with one standby | Ported | The mock cluster lists a witness, as a real one does. The assertions are unchanged. |
| `FleetModelTest` | Changed limit | Dividing the store's rate by 50 left 154 requests/s for 160 heartbeat requests/s. In the whole fleet they take 2,000 of 7,700. The test now divides the remaining 5,700, which gives 274/s. It fails at 154/s and passes at 220/s. |
| `FullClusterKeepsTheMinimumRateAfterADrain`, `HeavyGameKeepsTheMinimumRateAfterTheLossOfANode` | Now passing | No seed of their searches fails. They run three seeds. No fix was aimed at them. |
| `FaultScenarioTest` | Stricter | It adds `store_outage` and `store_restore`. |

The waivers of the scenario checks are in [the sweep's entry](../sweep-0.5.md#waivers).

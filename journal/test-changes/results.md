# Tests of results, copies and acknowledgements

A loss of etcd's keys became an emptied store, an alarm a full database, and a record's expiry a pruning. A1 to A4 are the
assumptions of `docs/failure-model.md`. Tests of these files that are not listed have their name, trigger and assertions.

| Test | Change | Reason and replacement |
| --- | --- | --- |
| `CopyMergeTest.CordonedHoldersMergeOlderEvents` | Ported | The store merges the copies, and the files stay as they are. |
| `EachOrphanedFileIsReportedAndNotRepeated` | Ported | No orphaned files. `EventsOnBothSidesOfAGapAreServedAndTheGapIsReported`. |
| `StaleCopyTest.CopyOfADeposedPrimaryAtTheLastTickIsNeitherServedNorDuplicated`, `RecordWithoutTheLastTermDoesNotServe*` | Ported | One test, `CopyOfADeposedPrimaryAtTheLastTickIsNotServed`. The members are down before their upload. Nodes duplicate no file, and no older release rewrites a record. |
| `RecordRestoredFromADeposedPrimaryDoesNotClaimItsEnd` | Ported | `unresolved` in place of `aborted` (A4), and the true result once the others return. |
| `HolderDoesNotUnlistMoreCompleteCopies` | Ported | No listings. `StaleCopyDoesNotReplaceMoreCompleteOnes`. |
| `CopyOfADeposedPrimaryDoesNotStandInForThoseOfAnAbortedMatch` | Ported, stricter | Only the deposed primary can upload, and its file has 100 unsaved events, which must not be served. |
| `AbortedResultOutlivesTheOnlyLongestCopy` | Ported | No listed position to edit. `AbortedResultOutlivesThePrimarysCopy` wipes the disk before the upload. |
| `PrimaryThatEndsBeforeMinTickDoesNotClaimACompleteResult` | Deleted | It aborted a match by writing its record, and no replica obeys the store. `MergeCopiesTest.AbortedResultIsCompleteAtTheCompletePosition` covers the store's side. |
| `MissingNodesOmitsMembersThatHavePassedTheirCopiesOn` | Ported | `MissingNodesOmitsMembersThatHaveBeenDrained`. |
| `ServedRangeTest`, `ServedRangeAfterRestoreTest` | Ported; **weaker if the store was full** | An acknowledgement that would cover unread events gets `failed_precondition`, where the copy was orphaned. A full store cannot record the first read, so those cases pass `result_revision`. The first read after the restore is `unresolved`. |
| `ServedRangeAlarmTest`, `ServedRangeKnownIssueTest` | Ported; now passing | `FullStoreResultTest`. Files outlive the acknowledgement, so it expects `not_found`. |
| `ResultKnownIssueTest.{ConfirmedCreationOutlives*,AcknowledgedCommandOutlives*,MatchOutlivesTheLoss*,ResultOutlivesThreeDisks*}`, `EarlyStopKnownIssueTest` | Now passing | `ResultLimitTest` and `EarlyStopTest`, in `result_limit_test.cpp`. |
| `IdStaysTakenIfAllKeysAreLostWhileItsHoldersAreDown`, `ResultIsNotDeniedAfterARestoreWhileItsHoldersAreDown` | Reclassified | A1: both hold in recovery mode, which the ports enable. |
| `ReplicasThatAreCutOffFromEverythingAgreeOnTheAbort` | Reclassified | A4: the match is `unresolved`, and continues. |
| `MissingNodesNamesDisksThatWereRestoredFromBackups` | Reclassified | Nothing shows that a disk is old. The port asserts `may_lack_events`. |
| `ResultIsServedWithoutADelayedIdentityWrite`, `ResultIsServedAfterADelayedIdentityWrite` | Ported; deleted | Nodes write no identity. `ResultIsServedAfterTheStoreIsEmptiedWhileAllNodesAreDown`. |
| `DamagedCopyTest.CopyWithABadSector*` (two), `TruncatedCopyIsReplacedBeforeItsNextAudit` | Ported | The row is deleted, so that the damaged file is the only source. It is rebuilt from the journal, and deleted after the retention. |
| `CorruptFileIsKeptUntilTheAcknowledgement` | Ported | `CorruptOnlyCopyTest.IsKeptBeyondTheRetentionUntilTheAcknowledgement`. |
| `CorruptOriginsFileIsReportedAndRepaired` | Deleted | No origins file. |
| `ScratchFileIsRestoredAfterManyFailedAttempts` | Changed | A standby answers the reads that the primary cannot, so both nodes get the fault. |
| `LogIsClosedAlthoughItAndItsScratchFileAreDamaged` | Ported | The node keeps a partial file, and fetches no whole one. |
| `CorruptOnlyCopyTest`, `UnreadableSegmentHides*`, `NodeThatRestartsOnAFullDisk*` | Ported | The fixture deletes the row, so that the file must be uploaded again. Files outlive the acknowledgement. `IsRebuiltWhenAReadFinds*` became `IsRebuiltWhenAnUploadFinds*`. |
| `FileWithoutHeaderDoesNotReserveTheId*`, `IdIsFreeIfTheHolderIsDown*` | Ported; now passing | `DoesNotReserveTheIdOfAPrunedMatch`. |
| `OnlyCopyWithoutHeaderAndLogIsReportedAsDataLoss` | Now passing, **narrower** | The other holder has lost its file. If it has lost its whole data directory, the answer stays `unavailable` (`ResultWaitsForAHolderThatReturnsWithAnEmptyDisk`). |
| `LostLedgerEntry*`, `EvictedLedgerEntry*`, `RewrittenRecordTest`, `AcknowledgementIsRepeatedAfterAKeyRotation`, `UnacknowledgedRecordAtTheLoggedRevisionIsReplaced`, `NoCopyIsOrphanedIfTheEarlierMatchIsOfAnOlderRelease` | Deleted | No ledger, acknowledgement log or mixed cluster. |
| `ResultIsNotGivenToAStoppedClusterWithTheSameKeys` | Deleted | The operator's cluster name is the identity, and `postgres_test.cpp` tests that another name is refused. |
| `AcknowledgedIdKnownIssueTest`, `InterimStoreKnownIssueTest`, `RotatedKeyKnownIssueTest` | Now passing | In `AcknowledgementRecoveryTest`. Keys are no part of the identity, so the last has only the two restores. `InterimStoreTest` went with the origins files. |
| `LoggedRecordDoesNotDisplaceALaterMatch*`, `ExpiredAcknowledgement*Test.{LaterMatch*,NoCopyIsOrphanedIfTheAcknowledgementIsRepeatedLate}` | Ported; now passing, **by incarnation** | A1: the first row owns the id, and the later match is read by its incarnation. |
| `LostAcknowledgementTest` (five restores), `LostAcknowledgementKnownIssueTest`, `ExpiredAcknowledgementTest.AcknowledgementIsRepeatedAfterARestore` | **Reclassified** | A2: no node repeats an acknowledgement. The ports expect the whole result again, with its incarnation, and a second acknowledgement that holds. |
| `AcknowledgementRaceTest` | Ported | Same pauses. The late upload must not undo the backend's second acknowledgement. |
| `FormerMemberTest.{UnreachableNode,NodeWithAnUnreadableSegment}StaysMissing` | Ported, **inverted** | The voters restore the newest record, which does not list that standby. A removed standby keeps its file. |
| `NodeWithAnOrphanedFileStaysMissing` | Deleted | No orphaned files. |
| `FormerMemberKnownIssueTest` | Now passing | The restore no longer aborts the match, so the test ends it. |
| `SilentHolderTest` | One ported, two deleted | No listings or vetoes. `BothSidesOfAPartitionServeTheResult`. |
| `AbortedResultTest.HasTheEventsThatOnlyARemovedStandbyStillHolds` | Ported | With a wiped disk the match is `unresolved` (A4). It has the same events. |
| `DamagedCloseRecordTest.LaterMatchWithAnAcknowledgedIdIsRecovered` | Ported | Only pruning frees an id. `LaterMatchWithAPrunedIdIsRecovered`. |
| `FullDiskAcknowledgementTest` | Ported | The files are deleted after the retention, not at the acknowledgement. |
| `OutboxRetentionTest.{PrimaryThatReturnsAfterThePruning*,LogFromJustBeforeAnOutage*}` | Changed | They expect one error: the node reports the unconfirmed file that it keeps. |

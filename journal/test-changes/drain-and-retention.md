# Changed tests of drains, uploads and retention

Model-written. Names on the left are those of 0.4.0. Three substitutions apply throughout:

- A transfer to another node became an upload to the store, and a fault of the transfer's path became that fault of the path to
  the store (`tests/node/upload_fixture.h`). Uploads are blocked until the fault is in place, since they otherwise finish
  before it. A lost datagram became a lost request, which costs a timeout of 3 s.
- "Two other machines have a copy" became "the store has the complete result". A failed drain ends at `drain_timeout_s`
  (30 s) and not after 10 s without progress, so the tests of failed drains wait that long. They use the process's own rule,
  `src/node/control_plane/drain_status.h`.
- The expiry of a record became `StorePrune`, with the same minute. A file is deleted after the outbox retention, which these
  tests set to a minute, and not at the acknowledgement.

## `archive_test.cpp`, now `result_durability_test.cpp`

Unlisted tests kept their names and bodies, in `ResultDurabilityTest` or `StoreRestoreTest`.

| Test | Change | Reason and replacement |
| --- | --- | --- |
| `OneWriteToTheStoreListsAllThreeCopies` | Ported | The record lists no copies. `OnlyThePrimaryUploadsPages` bounds the store's load. |
| `AcknowledgementDeletesEveryCopyEvenOnANodeThatWasDown` | Ported | `OutboxRetentionTest.FilesOfAnAcknowledgedResultAreDeletedEvenOnANodeThatWasDown` |
| `AbortedResultHasTheHighestSavedTickOfItsCopies` | Ported | A power loss replaces the exception, whose abort frame now makes the first upload complete. The files are edited before their upload. |
| `SurvivesTheDestructionOfOneHolderAfterAnother` | Ported | `ResultSurvivesThe...`. Files are not copied again, so three rounds destroy all of them. |
| `SecondCopyGoesToAnotherMachine` | Deleted | Nodes do not copy files to each other. |
| `DrainedHoldersHandTheirCopiesOver` | Ported | `DrainTest.AllHoldersCanBeDrainedAtOnce` |
| `HolderThatCannotHandItsCopyOverReportsItWhenItStops` | Ported | `DrainTest.HolderThatCannotReachTheStoreReportsItWhenItStops` |
| `CorruptCopyIsReportedAndNeverServed` | Ported | `CorruptFileIs...`. It also deletes the row, so that the result must come from the corrupt files' nodes. |
| `MissingRecordIsRestoredFromTheCopies` | Ported | `MissingRowIsRestoredFromTheFiles` |
| `CopyOfAReplacedPrimaryIsNeverTheResult` | Ported | Uploads are blocked until the disks are destroyed. |
| `CopyOfAMatchThatContinuedWithoutTheNodeIsDeleted` | Ported | `OutboxRetentionTest.FileOfAMatchThatContinuedWithoutTheNodeIsDeletedAfterTheEnd` |
| `HolderThatReturnsAfterTheRetentionDeletesItsCopy` | Ported | `OutboxRetentionTest.HolderThatReturnsAfterThePruningDoesNotOfferTheResultAgain`. It no longer expects a deletion, because a pruned row confirms nothing. |
| `PrimaryThatReturnsAfterTheRetentionDoesNotReportAnAbort` | Ported | `OutboxRetentionTest.PrimaryThatReturnsAfterThePruning...`, likewise. |
| `CopyFromJustBeforeAnOutageIsDeleted` | Ported | `OutboxRetentionTest.LogFromJustBeforeAnOutageDoesNotReviveAPrunedMatch`, likewise. |
| `CopyOfAnEarlierReleaseIsDeleted` | Deleted | Only the importer reads such files; see `tests/migration`. |
| `LedgerEntryDoesNotApplyToALaterMatchWithTheSameId` | Ported | `OutboxRetentionTest.PruningDoesNotApplyToALaterMatchWithTheSameId`, with files of this release. |
| `CopyIsNotListedForALaterMatchWithTheSameId` | Merged | `OutboxRetentionTest.FileOfAPrunedMatchIsNotServedForAnAbortedOneWithItsId`. No record lists copies, and an ended result takes no further upload. |

## `copy_deletion_test.cpp`, now `outbox_retention_test.cpp`

| Test | Change | Reason and replacement |
| --- | --- | --- |
| `DeletedRecordAndClaimAreNoAcknowledgement` | Ported | `DeletedRowIsNoConfirmation` |
| `RunningMatchWithTheSameIdProvesNothing`, `AcknowledgedMatchWithTheSameIdProvesNothing` | Ported | `...IsNoConfirmation`. The first result is readable by its incarnation, and not orphaned. |
| `BothMatchesWithOneIdCanBeExported` | Ported | |
| `CopyOfAnExpiredMatchIsNotServedForAnAbortedOneWithItsId` | Ported | `FileOfAPrunedMatchIsNot...` |
| `CopyWithEventsThatTheBackendCouldNotReadIsKept` | Split | `EventsThatTheBackendCouldNotReadAreOfferedAfterItsAcknowledgement`, `FileThatTheStoreHasNeverConfirmedIsKeptAfterThePruning` |
| `ReplicasThatPlayedOnAfterAnAcknowledgedAbortKeepTheirEventsWithAnyClock` | Ported | `ReplicasThatPlayedOnAfterAnAcknowledgementDeliverTheirEvents`. The store cannot abort a match, so the backend acknowledges an unresolved one, which has no end time. |
| `AcknowledgementRightAfterTheEndLeavesNoFile` | Ported | `...AfterTheRetention` |
| `CopyThatOutlivesItsLedgerEntryIsKeptButNotOfferedAgain` | Merged | The watermark never overflows. `HolderThatReturnsAfterThePruningDoesNotOfferTheResultAgain` |
| `ExpiredResultIsNotOfferedAgainHoweverRecentItSeems` | Ported | `HolderWhoseClockIsAheadDoesNotOfferAPrunedResultAgain` sets the clock instead of editing the file. |
| `CopyWithoutAnIncarnationIsKeptIfOnlyTheContinuitySpeaksForItsExpiry`, `ExpiredRecordWithoutAnIncarnationLeavesATombstone`, `ExpiredAbortLeavesNoKeyOfItsOwn` | Deleted | They tested etcd's continuity, tombstone and claim keys. |

## `evacuation_test.cpp`, now `drain_test.cpp`

The four tests of requests and new matches are unchanged, in `DrainTest`.

| Test | Change | Reason and replacement |
| --- | --- | --- |
| `BusyTargetsReceiveEveryResult` | Ported | `SlowStoreReceivesEveryResult` |
| `NodeStaysWhileALongTransferProgresses` | Ported | `SlowUploadTest.DrainOutlastsItsTimeoutWhileAnUploadProgresses`. The path is also throttled, or the upload would end before the timeout. |
| `RecordsOfDeadWorkersHideNoTarget` | Deleted | No target is selected. |
| `TargetsThatStartDuringTheEvacuationAreUsed` | Ported | `StoreThatReturnsDuringTheCordonReceivesTheResults` |
| `ResultStaysReadableWhenItPassesMoreNodesThanTheRecordLists` | Ported | `ResultStaysReadableWhileAllButThreeNodesAreDrained` |
| `TargetsThatHaveAnUnlistedCopyListItAgain` | Ported | `DrainUploadsAResultThatTheStoreHasLostSinceItsConfirmation` |
| `DrainHandsResultsOverWhileItsMatchCannotMove` | Ported | `DrainUploadsResultsWhileItsMatchCannotMove` |
| `TargetsThatFailEveryWriteDoNotKeepTheNodesRunning` | Ported | `FullStoreDoesNotKeepTheNodesRunning` |

## `drain_verification_test.cpp`, now `damaged_file_drain_test.cpp`

All seven are ported, in the same order and with the same offsets. `CorruptCopyIsRebuiltIfOnlyOneOtherMachineHasTheResult` now
stops both other holders, since one upload suffices. `UnreadableLogOfAnEarlierRunFailsTheDrain` is new.

## Four files, now `slow_upload_test.cpp`

| Test | Change | Replacement |
| --- | --- | --- |
| `BusyTargetTest.DrainEndsIfTheTransfersOfItsTargetDoNotProgress`, `LongTransferTest.DrainEndsIfItsTransfersKeepRestarting` | Ported | `DrainEndsIfOnlyRequestsWithoutPagesArrive`. An interrupted upload resumes, so the second test's trigger now gives a successful drain (below). |
| `BusyTargetTest.DrainContinuesWhileItsTargetReceivesASlowTransfer` | Merged | `DrainOutlastsItsTimeoutWhileAnUploadProgresses` |
| `CopyChunkFetchTest.SlowLinkCarriesEachChunkOnce` | Ported | `SlowPathCarriesEachPageOnce` |
| `CopyChunkFetchTest.EightTransfersShareASlowLink` | Ported | `EightResultsShareASlowPath` |
| `CopyChunkFetchTest.TransferFinishesOnASlowLinkWithLoss` | Ported | `ResultPassesASlowPathWithLoss` |
| `CopyChunkFetchTest.TransfersFinishOnALongPathWithLoss`, `LongTransferTest.DrainsOfAllHoldersSucceedWithTenPercentLoss` | Merged | `DrainsOfAllHoldersSucceedOnALongPathWithTenPercentLoss` |
| `CopyChunkFetchKnownIssueTest.SlowLinkCarriesAChunkOnceToATargetThatDoesNotProbe` | Deleted | No node of 0.3.0 fetches a file. |
| `CopyChunkFetchKnownIssueTest.ChunkArrivesAt100KilobitsPerSecond` | Now passing | `ResultPasses100KilobitsPerSecond` |
| `LongTransferTest.DrainWaitsForATransferThatHasRestarted` | Ported | `UploadResumesAfterEachInterruption`, with up to 20 interruptions |
| `LongTransferTest.DrainWaitsForABusyTargetThatHasFailedATransfer` | Ported | `DrainsOfTwoHoldersSucceedIfOneIsInterrupted` |
| `ThrottledDrainTest.ResultIsCopiedThroughAQueueThatHoldsAChunk` | Ported | `ResultPassesTenMegabitsPerSecond` |
| `ThrottledDrainTest.ResultIsSentOnceToEachTarget`, `LargeResultIsSentOnceToEachTarget` | Ported | `PathWithARoundTripOf300MsCarriesEachPageOnce`, `...700Ms...` |
| `ThrottledDrainTest.DrainEndsIfItsTargetKeepsRestarting` | Ported | `DrainEndsIfTheStoreKeepsRestartingAndNoPageArrives` |
| `ThrottledDrainKnownIssueTest.ResultIsCopiedThroughAQueueThatIsSmallerThanAChunk` | Now passing | `ResultPassesTwoMegabitsPerSecond`. The model assumes that TCP adapts to the queue's size. |

## `wrong_clock_test.cpp`

The four `WrongClockTest` are ported. `StandaloneTest.ClockThatStepsAheadDoesNotExpireARecord` became
`...DoesNotShortenTheRetention`: no row expires by itself, so it checks the outbox file.

## `tests/journal` and the tools

| Test | Change | Reason and replacement |
| --- | --- | --- |
| `PartialCopyTest.*` | Ported | Nodes do not merge files, but `match export` does: `PartialCopyExportTest`, with the same files. |
| `...CopyThatEndsTooEarlyIsNotMerged` | Ported | `CopyThatEndsTooEarlyIsExportedSeparatelyAndTheGapIsReported` |
| `...CopyOfAnotherIncarnationIsDisplacedUntilItsNameIsFree` | Ported | `CopiesOfTwoIncarnationsShareADirectoryAndAreNotMerged` |
| `...CopyThatClosesTheGapAlsoMergesTheOrphanedFile` | Ported | `ThirdCopyClosesTheGap` |
| `...OrphanedFileIsNeverOverwritten`, `...UnmergedCopyIsOrphanedAndReportedOnce` | Deleted | No file is renamed. |
| `RebuildKnownIssueTest.OneCallDoesNotReadTheWholeJournal` | Now passing | `FileRebuildTest`, in `tests/node`, with the same limit. `ResultDurabilityTest.RetainedFileIsRepairedWithinAnHour` is new. |
| `RetentionTest.ArchiveFileIsDurableAndOnlyANewerIntactCopyReplacesIt` | Ported | `RecoveredFileIsDurable`. Each replica has its own file name, so no copy replaces another. |
| `RetentionTest.CopyThatCannotBeReadIsNotReplacedByAnOlderOne` | Deleted | Likewise. |
| `RetentionTest.EachCopyKeepsTheStoreUnderWhichItWasWritten`, `JournalToolsTest.ListReportsACorruptOriginsFile` | Deleted | Nodes neither write nor read `origins.two`. |
| `DamagedArchiveToolsTest.*` | Extended | It also covers an outbox file's name. |
| `AcknowledgementLogTest.*` (4) | Deleted | Nodes do not log acknowledgements, so a restore of the store loses the later ones. That is a documented assumption. |
| `ClosedLogListTest.*` (2) | Deleted | A standalone node's SQLite store keeps its acknowledgements. |

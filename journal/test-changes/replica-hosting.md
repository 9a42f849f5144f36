# Changed tests: workers, replicas and sessions

No seed changed. "Weaker" marks a test that asserts less than before.

| Test | Change | Reason |
| --- | --- | --- |
| `AbortTest.PausedReplicasStop*` (2), `ReplicasStopAfterAPartition*`, `EventsThatPartitionedReplicasDelivered*` | Ported, three as `*Continue*` | Silence aborts nothing. After the same fault the match plays, and a request aborts it. |
| `AbortTest.AcknowledgementDoesNotDelete*` | Ported | It reads the events through the API, not from an `.orphaned` file. |
| `AbortTest.DivergedStandbyArchives*` | Ported | The loss of one of two voters gives `unresolved`, after 75 s in place of an abort after 15 s. |
| `AbortTest.NodesThatWereIsolated*` | Ported | While all replicas are paused, no quorum confirms the record, so the status request is expected to give `unavailable`. |
| `AbortVerifierTest` (3) | Ported as `CutOffPrimary*Test` | The known issue passes. A primary without a quorum reports no outcome in place of an abort. |
| `AbortKnownIssueTest.ClientGetsTheLastSavedEvents*` | Passes, in `AbortFrameTest` | |
| `AbortKnownIssueTest.MissingNodesNames*` | Still an expected failure; weaker | A voter's entry never reached its disk, so the match stays `unresolved`. It reads only the last event. |
| `FailoverKnownIssueTest`, three store faults | Pass, as `FailoverWithoutStoreTest` | |
| `FailoverTest.PromotionThatIsEightSecondsLate*`, `MatchThatCatchesUp*`, `CatchUpLead*`, `SpareOfADeadPrimary*` | Ported | Paused witnesses delay the decision, in place of a paused store. |
| `FailoverTest.StandbyWithOneFlippedBit*` | **Set-up timeout raised** | It waits for the first input frame, and then for the divergence for one standby batch (125 ms). The former 50 ms depended on the phase of that batch. |
| `CrashDuringPartitionTest` | Weaker: one witness-only node added | Three voters do not survive the loss of two of four machines. |
| `OneStandbyTest.StandbyThatWasListedWithoutNotification*` | Extended | The same trigger and limit, also on five and seven machines. `StandbyThatMissedTheNotice*` is new. |
| `OneStandbyTest.StandbyThatIsGoneIsReplaced*` | Ported | A spare now gives up after 60 s, so the pause is 62 s. `MatchIsProtectedAfterALongPause*` has the former 12 s. |
| `EventHistoryTest.DiskOfAReplacementAlone*`, `ExportAndRecoveryMerge*` | Ported | The result is `unresolved`, with every event. |
| `EventHistoryTest.ReplacedReplicaDeletesItsCopy*`, `FetchingStandbyLeads*` | Ported | An outbox file stays for the retention. |
| `EventHistoryTest.NoEventIsSaved*`, `ResultNamesItsMissingEvents*` | Ported | The command stays unconfirmed; an error text changed. |
| `EventHistoryTest.RepeatedHistoryRequests*` | Stricter | It also limits the number of spares. |
| `GameCrashTest.CreationWhoseLoadsAreKilled*` | Ported | Silence gives `unavailable`, not `internal`. |
| `InterruptedCreationTest.LeavesNoFileAndNoError` | Ported as `LeavesTheIdUsableAndLogsNoError` | The files stay in the outbox, and surviving standbys complete the creation. |

# Test changes for the final saved tick

| Test | Change | Reason |
| --- | --- | --- |
| `EventHistoryTest.ExportAndRecoveryMergeTheDisksOfSuccessiveReplicas`, `LostRecordTest.EventsOutliveAPowerLossThatDestroysTheRowAndThePrimarysDisk`, `OutboxRetentionTest.EventsThatTheBackendCouldNotReadAreOfferedAfterItsAcknowledgement`, and two of `ServedRangeTest` | The read of an unresolved match's last events names the `result_revision`. The expected events are the same. | A read without a revision gave a follower events that the match then replaced. No copy can tell those from the last confirmed ones. |
| `ResultDurabilityTest.AbortedResultHasTheHighestSavedTickOfItsCopies` | It is renamed, and expects a `saved_tick` that covers every served event. `MergeCopiesTest` checks the highest watermark for an unresolved match. | It expected a `saved_tick` of 2 or 3 for a match that had served events up to tick 60, which is the bug. |
| `LaggingStandbyEndTest` | It also runs with an abort. | |
| `StoreConformanceTest.UnresolvedMatchIsOfferedAgainOnlyWithNewEvents` | A longer log without new events must now raise `result_revision`. The match must still stay acknowledged. | It required one revision for two values of `last_tick`. |
| `MigrationTest` and `UpgradeTest` | An imported result's `saved_tick` must equal the `last_tick` that the old release answered. The fixtures and all other fields are the same. | For an aborted match, 0.4.0 answered the lagging watermark (3, of 63 ticks), which is the bug. |
| The sweep | 30% of the `end_match` faults become `abort_match`, by a random stream of its own. All other faults of each seed are the same. | No seed had an abort by the backend, so the sweep could not show these bugs. |

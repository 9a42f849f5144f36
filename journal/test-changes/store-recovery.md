# Changed tests of restores and drains

| Test | Change | Reason and replacement |
| --- | --- | --- |
| `SlowUploadTest`, `DamagedFileDrainTest`, `DrainTest`, `StaleCopyTest.MissingNodesOmitsMembersThatHaveBeenDrained` | With `stops_after_uploads`, a node that has waited 500 ms for nothing but acknowledgements counts as done. | They expected status 0 from the last holder of an unacknowledged result, [which lost it in a restore](../bugs/retired-nodes-and-restore.md). Their faults, time limits and checks of the store are the same. `RetainedResultDrainTest` checks the exit. |
| `EventHistoryTest.HolderThatDrainsFirstPassesTheHistoryOn` | After the match's end, the disk is wiped once the drain waits for the acknowledgement. | The same. |
| `BroadcastTest.CordonedNodesServeTheEnd*`, and the rollouts in `NodeStopTest`, `OperationsTest`, `ReplayUploadTest` and `HelmChartTest` | The backend acknowledges the result. | The same. |
| `LostAcknowledgementTest.RunningHolders*`, `UnfinishedCopy*` | No report reaches the store between the acknowledgement and its loss. | A holder that has seen the acknowledgement now restores it, and these tests need the repeated result. |
| `ClusterTest.CreationsThatOverlapARestoreBothKeepTheirResults` | The operator ends recovery mode after 5 s. | The nodes now refuse the second match, which the test asserts. Its remaining checks need that match. |
| `StoreConformanceTest.RecoveryModeRefusesNewIdsAndTracksTheNodes` | A pass names its recovery time instead of its duration. | The request has changed. |
| `StoreConformanceTest.AbandonedMatchAcknowledgesItself`, `BackendCommandTest.OnlyAnUnusedMatch*` | They expect an unacknowledged result. | [The acknowledgement deleted saved events](../bugs/unused-match-deletes-result.md). |

# Changed tests of restores and drains

| Test | Change | Reason and replacement |
| --- | --- | --- |
| `SlowUploadTest`, `DamagedFileDrainTest`, `DrainTest`, `StaleCopyTest.MissingNodesOmitsMembersThatHaveBeenDrained` | Once the nodes wait only for the backend, the test checks the store and acknowledges the results. Each node must then exit by itself within the same limit. In `ResultStaysReadableWhileAllButThree*`, the result stays unacknowledged, so the holders drain in turn and the last one must exit with 3. | They expected status 0 from the last holder of an unacknowledged result, [which lost it in a restore](../bugs/retired-nodes-and-restore.md). Their faults, time limits and checks of the store are the same. `RetainedResultDrainTest` checks the exit. |
| `EventHistoryTest.HolderThatDrainsFirstPassesTheHistoryOn` | After the match's end, the disk is wiped once the drain waits for the acknowledgement. | The same. |
| `BroadcastTest.CordonedNodesServe*`, and the rollouts in `NodeStopTest`, `OperationsTest`, `ReplayUploadTest` and `HelmChartTest` | The backend acknowledges the result. | The same. |
| `LostAcknowledgementTest.RunningHolders*`, `UnfinishedCopy*` | No report reaches the store between the acknowledgement and its loss. | A holder that has seen the acknowledgement now restores it, and these tests need the repeated result. |
| `ClusterTest.CreationsThatOverlapARestoreBothKeepTheirResults` | The operator ends recovery mode after 5 s. | The nodes now refuse the second match, which the test asserts. Its remaining checks need that match. |
| `StoreFeedTest.HasEachCompleteResultInOrder` | A match that a report acknowledges has an acknowledged entry. | Such a report now restores an acknowledgement of the backend. |
| `StoreConformanceTest.RecoveryModeRefusesNewIdsAndTracksTheNodes` | A pass names its recovery time instead of its duration. | The request has changed. |
| `StoreConformanceTest.AbandonedMatchAcknowledgesItself`, `BackendCommandTest.OnlyAnUnusedMatch*` | They expect an unacknowledged result. | [The acknowledgement deleted saved events](../bugs/unused-match-deletes-result.md). |

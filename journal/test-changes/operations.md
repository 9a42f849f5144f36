# Test changes: uncordon and rolling restarts

| Test | Change | Reason | Replacement |
| --- | --- | --- | --- |
| `NodeRecordTest.DecodingRejectsTruncationAnUnknownVersionAndNoWorkers` | Its record has the implied protocol versions. | Other versions are an optional last part, and a record without it is valid. | The same assertions. |
| `MonitoringTest`, all | `has_samples` also rejects NaN. | A quantile without observations must not count as a value. | Stricter. |
| The test of every operation in `openapi_test.cpp` | Also calls `uncordonNode`. | New operation. | |
| `ReplayUploadTest.MatchReplaysWholeAfterEachOfItsFirstReplicasWasDestroyed` | Runs at 20 ticks/s, and waits for the tick before each kill. | At 60 ticks/s a full object ended the wait even without the early upload. | Stricter. |
| `NodeStopTest.UncordonedNodeTakesMatchesOnItsIdleWorkersAndCanStopAgain` | Its network has one slot, not 11. | Under a sanitizer the CPU may have fewer than 11. | The same assertions. |
| `NodeStopTest.RollingRestartOntoAnotherBuildLetsTheOldMatchesFinish` | Waits until any two nodes have extended their drain, not node 2. | The primary may release node 2, which then rightly exits. It failed once for that reason. | The same assertions. |

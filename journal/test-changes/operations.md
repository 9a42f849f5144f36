# Test changes: uncordon and rolling restarts

| Test | Change | Reason | Replacement |
| --- | --- | --- | --- |
| `NodeRecordTest.DecodingRejectsTruncationAnUnknownVersionAndNoWorkers` | Its record has the implied protocol versions. | Other versions are an optional last part, and a record without it is valid. | The same assertions. |
| `MonitoringTest`, all | `has_samples` also rejects NaN. | A quantile without observations must not count as a value. | Stricter. |
| The test of every operation in `openapi_test.cpp` | Also calls `uncordonNode`. | New operation. | |

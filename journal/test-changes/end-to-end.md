# Changed end-to-end and configuration tests

Model-written. Tests that only start PostgreSQL in etcd's place are not listed.

| Test | Change | Reason and replacement |
| --- | --- | --- |
| `OperationsTest.NodeWithAStalledWorkerFailsItsHealthCheckAndExitsByItself` | Ported | Requests no longer pass through a worker, so the node answers with the new term instead of an error. |

# Changed end-to-end and configuration tests

Model-written. Tests that only start PostgreSQL in etcd's place are not listed.

| Test | Change | Reason and replacement |
| --- | --- | --- |
| `OperationsTest.NodeWithAStalledWorkerFailsItsHealthCheckAndExitsByItself` | Ported | Requests no longer pass through a worker, so the node answers with the new term instead of an error. |
| `EtcdTest.*`, `EtcdClientTest.*`, `EtcdGatewayTest.*`, `EtcdGrpcTest.*`, `EtcdAlarmTest.*`, `SilentEtcdConnectionTest.*`, `StatusRefresherTest.*` | Deleted | They tested the etcd client. `tests/store` tests the SQL store and its client. |
| `CommandLineTest.DoctorRefusesEndpointsOfSeparateEtcdClusters`, `DoctorWarnsOfEtcdsDefaultSettings`, `DeploymentTest.DoctorExplains{ADisabledGateway,EtcdUsers,EtcdUsersBehindClientCertificates}` | Deleted | They tested settings of etcd. `DoctorRefusesAStoreThatIsEmptyUnreplicatedOrOfAnotherCluster` is new. |
| `DeletedKeysTest.*` | Ported | `DeletedRowsTest`. |
| `NodeHealthTest.EtcdAlarmIsNamedUntilItIsDisarmed` | Ported | `StoreThatRefusesWritesIsNamedUntilItRecovers`. |
| `NodeStopTest.DrainOutlastsItsTimeoutWhileATransferProgresses` | Ported | The transfer is an upload. |
| `TlsTest.EtcdAndItsClientVerifyEachOther` | Ported | `NodeVerifiesTheStoreByDefault`. |
| `NodeConfigTest.ExampleFileIsValidExceptForItsMissingCertificates` | Ported | `ExampleFileIsValid`. |
| `UpgradeTest.UnacknowledgedResultsOutliveTheRecordRetention` | Deleted | No record expires. |

# Tests that changed with the store's timeouts

| Test | Change | Reason |
| --- | --- | --- |
| `StoreDispatcherTest.ResponseAfterTheTimeoutIsIgnored` | It passes a timeout of its own. `RequestIsNeitherRepeatedNorAbandoned` covers the default. | It asserted the bug: a late answer was discarded. |
| `StoreDispatcherTest.UrgentRequestsShareOneRateOfRepeats` | It also requires that no repeat may wait in the queue. The counts are the same. | Stricter. |
| `UploadTest::set_store_path` | An upload is aborted after 2 s instead of 3 s. | The 3 s were the dispatcher's timeout, which is gone. Stricter for a slow link. |
| `UploadTest::count_page_bytes`, `OutcomeRecoveryTest.NoNodeAnswersUnresolvedAfterAnOutcomeThatTheStoreLacks` | They match `StoreUploadCopies`. | Nodes now upload with that request. |
| Every simulated test | The simulated store fails a silent request after 2 s. Before, the dispatcher did after 3 s. | That is the real client's timeout. |
| `SchemaUpgradeTest` | Removed, with its dumps. `PostgresTest.WrongDatabaseIsRefused` covers another version. | No release has schema 1. |

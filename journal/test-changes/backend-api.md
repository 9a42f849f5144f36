# Test changes for the backend's feed, filters and rosters

| Test | Change | Reason |
| --- | --- | --- |
| `FailedLoadKnownIssueTest.CreationErrorDoesNotNameTheStore` | Now passing, in `GameCrashTest` | Only the creation's final read of the status turns `not_found` into the store's error. |
| `StoreConformanceTest.*` | The fixture moved to `tests/store/conformance_fixture.h` | The tests of the feed use it too. |
| `OpenApiTest.DescribesTheWholeLifeOfAMatchAndANode` | Calls the new operations. The unlisted field is a string. | `labels` is an object whose values are strings. |
| `PostgresTest.WrongDatabaseIsRefused` | The unknown schema version is 3 | Version 2 is now the current one. |
| `SimulatedClient`, `TestSchema` | An optional link model, and fields for the event `echo` | For new tests. The defaults are the same. |

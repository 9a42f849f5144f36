# Test changes for broadcasts and TLS

No limit, timing, workload or seed has changed, and no test was deleted.

| Test | Change | Reason |
| --- | --- | --- |
| `OpenApiTest.DescribesTheWholeLifeOfAMatchAndANode` | Its match has a broadcast, and it calls two more operations. | It must call every operation. |
| `CApiDemoTest.KillCamIsReadWithTheFunctionsOfALiveClient` | One more assertion | A new function |
| The fixtures of `WebSocketGatewayTest` and `TlsTest`, and `RandomWorld` | Optional arguments and settings, whose defaults keep the old behaviour | New tests use them. |

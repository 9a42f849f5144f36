# A player who had left, or was refused, kept a seat

**Found by** two independent, model-run tests, on real processes.

**Symptom.** The next player got `kMatchFull` for 40 s.

| Trigger | Cause | Fix |
| --- | --- | --- |
| `disconnect` before the admission | The client only dropped its handshake. | It sends Connect with a cancellation flag. |
| Destroying a `UdpClient` under loss | The destructor sent one of three rounds of closing datagrams. | There are five rounds, and it sends all. |
| A failover within 300 ms of a refusal | A new primary admitted the requests that had waited at it. | It asks those clients to repeat them. A client that is refused for lack of room also cancels. |

**Rejected.** Freeing the seat of a client that is silent just after its join would also hit one that loads its level.

**Cost.** A join during a failover takes one more round trip. Connect has an optional last field, and a server of 0.3.0
drops such a request. The destructor's rounds leave together, so one loss burst can still take all of them.

**Tests.** `ConnectionTest.DisconnectBeforeTheAdmissionFreesTheSeat`,
`ConnectionTest.CancellationThatOvertakesItsRequestPreventsTheJoin`,
`UdpClientTest.ReleasesItsSeatIfTheFirstClosingDatagramsAreLost` and
`JoinRefusalTest.RefusedPlayerGetsNoSeatAfterAFailover`. A test in `FailoverTest` expected a seat for a client that no
longer existed, and now bounds the time of a waiting client's join.

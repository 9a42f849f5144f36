# Floods without a credential

**Found by** the [review of the tests](../test-review-0.3.md) and the work on [unready nodes](../unready-nodes.md).

**Symptom.** Junk datagrams that use up a worker's CPU time delay its ticks, and it hands its matches over. More than
1,024 new API connections close an honest connection that has not sent its first request yet.

**Cause.** A node must read a datagram, or a connection's first request, before it can tell who sent it.

**Partial fix.** While over a quarter of the datagrams are unauthenticated, the costs of input and of other work cannot
rise. The excess time can lower the snapshot rate, but causes no refusal and no handover for load
(`FloodTest.JunkDatagramsCauseNoRefusal`, `CostModelTest.FloodRaisesNoUnitCost`).

**Failed attempt.** The simulator's worker reads its sockets without a limit, and the real one limits only the number of
batches. A time limit for the client socket, in both, cut the simulated tick delay from 311 to 498 ms to at most 15 ms.
The worker still handed over as a slow machine in 12 of 12 seeds. The limit was not validated on real processes, and was
not kept.

**Fix for datagrams.** While most of the latest datagrams belong to no session, a worker reads clients for at most 0.5 ms, serves
its peers and its due tasks, and continues at once. The earlier limit had probably been too long: the peers' probes tolerate
only about 3 ms. A flood above what the worker can read still overflows the socket and drops players' datagrams. Only a filter in front
of the node prevents that.

**Fix for connections.** The API evicts connections per source address.

**Tests.** `FloodTest.JunkDatagramsMoveNoMatch`, and the API's `ConnectionSurvivesAFloodBeforeItsFirstRequest`.

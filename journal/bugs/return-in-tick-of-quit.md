# A player who quit and returned at once was refused

**Found by** an independent, model-run test of the clients, on real processes.

**Symptom.** A spectator token that followed `disconnect` within one tick got `kRoleMismatch`.

**Cause.** The request was judged against a seat that the next tick would free.

**Fix.** The primary ignores it until then, and the client repeats it. That costs such a join at most a tick and 40 ms.

**Test.** `DepartureTest.PlayerWhoQuitsCanReturnAsASpectatorWithinTheSameTick`.

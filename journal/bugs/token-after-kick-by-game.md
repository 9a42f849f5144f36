# A token from after a kick by the game counted as revoked

**Suspected by** an independent, model-run test of the core, from the code. Reproduced on the simulated cluster, and on real
processes with 20 ms between the machines and a backend's kick that was not confirmed yet: 8 of 8 tokens, and 0 of 8 with the fix.

**How it showed.** The game kicks a player while one of two standbys lags, and the primary fails. The backend requests a new token.
The lagging standby issues it, and the client gets `kKicked`.

**Cause.** A token names its issuer's last tick. The confirmation of a backend's kick waits for every standby, but a client and the
event log show a kick as soon as it is saved.

**Fix.** A standby issues no token until the other one has reported a log that is no longer than its own. The first version made an
exception for a silent peer, which left the bug to a standby that reached no other replica.

**Cost.** During a takeover with two standbys, a token can wait for the exchange of the logs, or for the next attempt. While the primary and the other
standby are silent, tokens get `unavailable`. The match cannot resume then either. With `failure_tolerance = 2` it can, and the last standby still
issues tokens, because it has every released tick.

**Rejected.** A later tick in the token would let it outlive a kick by a primary that was only paused.
Holding the kick's tick until every standby has it would stop all events of the match while one standby lags.

**Tests.** `TokenAfterTheKickAndTheLossOfThePrimaryIsValid` and `StandbyThatReachesNoOtherReplicaIssuesNoRevokedToken` of `GameKickTest`.

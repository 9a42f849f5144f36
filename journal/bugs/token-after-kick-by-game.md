# A token from after a kick by the game counted as revoked (partly open)

**Suspected by** an independent, model-run test of the core, from the code. Reproduced on the simulated cluster, and on real
processes with 20 ms between the machines and a backend's kick that was not confirmed yet: 8 of 8 tokens, and 0 of 8 with the fix.

**How it showed.** The game kicks a player while one of two standbys lags, and the primary fails. The backend requests a new token.
The lagging standby issues it, and the client gets `kKicked`.

**Cause.** A token names its issuer's last tick. The confirmation of a backend's kick waits for every standby, but a client and the
event log show a kick as soon as it is saved.

**Fix.** A standby issues no token while the other one answers, unless that one has reported a log that is no longer than its own.

**Cost.** During a takeover with two standbys, a token can wait for the exchange of the logs, or for the next attempt.

**Open.** A standby whose peer is silent still issues tokens, as `TokenRequestDoesNotWaitForEachFailedMemberInTurn` requires. Two
remedies were considered and not built. A later tick in the token would let it outlive a kick by a primary that was only paused.
Holding the kick's tick until every standby has it would stop all events of the match while one standby lags.

**Tests.** `GameKickTest.TokenAfterTheKickAndTheLossOfThePrimaryIsValid`, and `GameKickKnownIssueTest` for the open part.

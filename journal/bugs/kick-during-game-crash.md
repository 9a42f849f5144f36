# A confirmed kick was dropped if its player had just crashed the game

**Found by** two independent, model-run tests, of the game processes and of the guards. The kick returned its tick, and
a token from before it joined and played: 4 of 4 matches on real processes.

**Cause.** The tick after a crash evicts the player by erasing every change of that seat from the frame. That included a
kick which the backend's queue had put there, and would confirm. Only a leave with `kKicked` revoked tokens. A kick of a
player without a seat revoked nothing, so one tick later the backend had no way to keep the player out either.

**Fix.** A tick that runs again after a crash takes no request of the backend, so the eviction has nothing to erase. A
kick revokes the tokens of any player id. It still gives `not_found` for a player with neither a seat nor a reservation,
because backends tell the two cases apart by that. A join in the tick of such a kick is refused, also a spectator's.

**Cost.** Requests wait one more tick after a crash.

**Tests.** `CrashingPlayersTest.KickDuringTheCrashOfItsPlayerInvalidatesEarlierTokens`,
`ReplicatedCommandTest.KickOfAPlayerWithoutASeatInvalidatesEarlierTokens`.

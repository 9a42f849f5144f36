# One spectator aborted a match by crashing its game three times

**Found by** an independent, model-run test of the guards.

**Cause.** An eviction revoked no token, and only a crash in `handle_join` kept a player out. So one player with three
tokens used up the match's three crashes.

**Fix.** The eviction's frame also cancels the player's reservation, which already counts as a kick, so no format changes
and old journals replay as before. A backend may issue a new token at once, so the match's record now names a crash by a
hash of the player id instead of the seat. That id is refused until 10 s after the last crash of the row. The three crashes
of an abort thus have three causes.

The record has 16 bits for this. They are split into three ranges, for joins, seated players and backend requests, so that
a key never evicts a player for another site's crash. If two seated players share a key, the seat is recorded instead,
and only the revocation applies. An unrelated join is refused for those 10 s with a probability of 1 in 11,000.

Rejected: deriving the refusal from the position of the player's last kick. A later kick by the backend overwrites it.

**Test.** `CrashingPlayersTest.EvictedPlayerCannotReturnWhileItsCrashCounts`.

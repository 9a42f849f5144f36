# A creation with players followed no failover

**Found by** an independent, model-run test of the core, on real processes.

**Symptom.** The creation got 503 if the primary failed before the roster was applied (3 of 3 runs). If the disks stalled for 0.8 s, it got 503 with the false
message that the store had lost the match's row (6 of 6).

**Cause.** The roster went straight to the creator, and its record had the incarnation 0. The check of a queued request and the repeat after an unknown outcome
both looked for that incarnation.

**Fix.** The roster gets the incarnation of the creation's response, so it also cannot reach another match with the same id. It costs nothing.

**Tests.** `RosterTest.CreationWithPlayersFollowsAFailover` and `CreationWithPlayersOutlastsSlowDisks`.

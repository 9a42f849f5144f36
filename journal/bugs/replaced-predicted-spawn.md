# A predicted spawn stood still

**Found by** an independent, model-run test of the clients. An input that despawned the player's projectile and spawned
another left the new one at its origin for a round trip.

**Cause.** The predictor found new objects by comparing the masks of live indices, and the new object had the old index.

**Fix.** It compares the ids of the player's objects with those that it already moves.

**Test.** `PredictorTest.ASpawnThatReplacesAnObjectInTheSameInputFlies`.

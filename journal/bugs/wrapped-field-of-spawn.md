# The client did not wrap the fields of a predicted spawn

**Found by** an independent, model-run test of the clients.

**How it showed.** A movement function turned the player's own projectile, whose heading had `wrap_bits = 8`. In 122 of 2,164 calls,
`predict_input` read a value above 255, which the server never did.

**Cause.** The predictor listed the wrapped fields of the controlled objects only.

**Fix.** It also lists those of its spawns, after each view and after each input that spawns.

**Test.** `PredictorTest.WrappedFieldOfASpawnIsInItsRangeForEachInput`.

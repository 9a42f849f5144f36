# A node that was down until its match was pruned could not finish a drain

**Found by** an independent, model-run test of the fix that makes a drain wait for needed votes, which caused it. Each drain of a
returned witness exited with 3, and the match could not be acknowledged, because it had no row.

**Cause.** The restored entry had a running record. Neither the store nor a voter had the outcome any more.

**Fix.** A vote is not needed if the store has pruned, has no row and is not recovering, no voter is live, and one has no entry.

**Test.** `PrunedWitnessTest.WitnessThatReturnsAfterThePruneOfItsMatchCanBeDrained`.

# A game that cached its initial world could not create a second match

**Found by** an independent, model-run test of the game interface.

**How it showed.** `Game::start` assigned a `World` that it had kept from the start of an earlier match with equal settings. The
creation failed with `internal`. In 0.3.0, such a match played, failed over and replayed.

**Cause.** The [check of assignments](world-assignment.md) compares layouts by address, and each match has its own.

**Fix.** After `start`, a world whose schema and capacities are the match's gets the match's layout. Later ticks keep the strict
check, because another match's generations would reuse ids.

**Test.** `GameContextTest.StartAcceptsTheInitialWorldOfAnotherMatchWithEqualCapacities`.

# Several players whose inputs crashed the game ended most nodes

**Found by** an independent, model-run test of the game interface.

**Symptom.** With a `Game::restore` of 200 ms, two crashing players ended up to 6 of 8 nodes. A bug that crashed the game in
every player's input ended 7 of 8 in half a second.

**Cause.** An eviction existed only in the new primary's memory until its first frame. That frame also ran the other
player's input, and crashed. Its crash notice named only the second player, so the first was back. Nothing counted evictions.

**Fix.** A crash notice also carries the crashes whose evictions are not replicated yet, and the number of recent ones
(`CrashHistory`). The third crash, each within 10 s of the last, aborts the match.

**Cost.** Three players who crash the game in a row now end their match, and such a bug still costs three nodes.

**Tests.** `CrashingPlayersTest`. A process that gets `SIGKILL` is [another bug](killed-primary.md).

# A paused node brought pruned results back

**Found by** an independent, model-run test of the store.

**How it showed.** 5 of 6 acknowledged and pruned matches were in the feed again.

**Cause.** The resumed node reported its old state as live, which bypassed the prune watermark. The other nodes uploaded into the new row.

**Fix.** A periodic report creates no row for a match that was created before the watermark. The node then asks the voters, and
creates the row only if a quorum is live.

**Cost.** A running match that is older than the watermark gets a lost row back one round trip later.

**Tests.** `PausedNodeDoesNotBringThePrunedMatchBack`, `RunningMatchThatIsOlderThanTheWatermarkGetsItsRowBack`.

# A seat's next holder was sent the despawns of objects that only the previous one saw

**Found by** an independent, model-run test of information leaks: a client that never saw a mine received 9.3 kB if 2,000 hidden mines
despawned, and 4.9 kB if not.

**Cause.** The encoder keeps one stream per seat. The previous holder's view became that stream's departures, whose despawns later chunks
report.

**Fix.** Each request names its session's join tick, and the planner replaces the stream when that changes. A request without a baseline
cannot be the signal: a client may still acknowledge a view from before its own full snapshot.

**Cost.** One comparison per snapshot, and a few allocations per join.

**Test.** `SeatReuseTest.PayloadsDoNotDependOnObjectsThatOnlyThePreviousHolderSaw`.

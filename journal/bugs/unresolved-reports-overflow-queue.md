# With a distant store, matches became unresolved eight at a time

**Found by** an independent, model-run test of the core, on real processes. With four of five nodes down, 77 of 90 dead matches were still `running` in the store after 20 s.

**How it showed.** In the simulator, with a round trip of 100 ms, 28 of 90 were unresolved after 30 s, and 80 after 60 s. A list got `unavailable` meanwhile, and so did the
status of a match that was not marked yet. So those answers were not false, but the feed was late.

**Cause.** A scan sent one request for each stale row. About eight of them took effect, and the others waited for a later scan.

**Fix.** A node has one such request in progress, and the next has all reports that have accumulated, up to 128. All 90 are unresolved after 30 s (simulated).

**Test.** `DistantStoreTest.MatchesWithoutAQuorumBecomeUnresolved`.

**A related lead.** The same test saw a result of 100 MB take 279 MB. Each replica has its own pages, and uploads until one has finished. In the simulator, one
result took 341 pages at 0 ms and 979 at 100 ms. That is a cost and no leak (`AcknowledgementDeletesThePagesOfEveryCopy`), and the manual states it.

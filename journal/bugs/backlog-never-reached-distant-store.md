# A backlog of results never reached a distant store

**Found by** an independent, model-run test of the results, and by three others.

**How it showed.** With PostgreSQL 15 ms away, none of 400 results of one outage was uploaded in a minute, and drains exited with 3.
With 100 unacknowledged results, every read of the feed gave 503.

**Cause.** A batch of reports, and a page of the feed, took round trips for each match. The sender discarded the answer after 3 s, and
sent the same batch again while the first still held its locks. Every SQL error counted as an outage, so one row could also block a batch.

**Fix.** A request takes the same number of round trips for any number of matches, uploads share requests, and only the store's client
lets a request time out. Batches shrink after a failure until they exclude the row that fails them. [Round trips](../store-round-trips.md) has the design and the figures.

**Cost.** One more thread in each node. A batch holds the locks of all its changed matches for two round trips.

**Tests.** `DistantStoreTest`, `StoreRoundTripTest`, `StoreDispatcherTest.RequestIsNeitherRepeatedNorAbandoned`, and in `PostgresTest`:
`NewAndLargeStatementsWaitForNoAnswer`, `ServerCancelsAnAbandonedStatement` and `RequestExpiresInTheQueueWhileBothConnectionsAreBusy`.

# Readers of the feed exhausted a node's memory

**Found by** an independent, model-run test of the API's limits.

**How it showed.** With 100 results of 32 kB, 1,000 waiting requests ended a node that had 2 GiB with `std::bad_alloc`.

**Cause.** Each request got two copies of the page, which waited for their encoding in a queue without a bound. A request stopped counting
when its response entered that queue.

**Fix.** One read is copied up to 32 MiB. A large response to any read counts against 32 MiB until it is written to its socket, with one such
budget for the feed and one for the other reads. Beyond either, the answer is `resource_exhausted`. A client that reads nothing for 30 s loses its connection.

**Cost.** Such responses are serialized once more, for their size. Pages keep their length, so a backend that takes a short page for the last one still works.

**Tests.** `WaitingRequestTest.CopiesOfOneFeedPageAreBoundedInBytes` and `ResponseBudgetTest`.

# Concurrent acknowledgements at one node starved each other

**Found by** an independent, model-run test of the core.

**How it showed.** With the store 20 ms away, 10 concurrent tasks read and acknowledged 5.5 results per second, and 1,200 tasks only 0.2.

**Cause.** Each operation needs a lookup and then a second request. Both waited in one queue that drops a request after 1.5 s, and a dropped second request repeated the lookup.

**Fix.** A read of events, the record of a read and an acknowledgement go before the other requests of the backend. Each follows a lookup, so they cannot starve the lookups.
With 1,200 tasks, the rate was then 3.3 per second (real processes, one run).

**Cost.** Under overload, a lookup waits longer.

**Test.** `RequestOrderTest.SecondRequestOfAnOperationPrecedesTheLookups`.

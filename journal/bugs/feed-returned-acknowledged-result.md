# The feed returned a result after its acknowledgement

**Found by** an independent, model-run test of the results.

**How it showed.** Four workers read the feed with `wait_s` at one node. For 300 matches, 33 entries went to a request that started after the
acknowledgement's 200.

**Cause.** A new request shared a read of the store that had already started.

**Fix.** A request gets entries only from a read that started after it.

**Cost.** Such a request waits for one more read.

**Test.** `WaitingRequestTest.FeedOmitsAResultThatWasAcknowledgedBeforeTheRequest`.

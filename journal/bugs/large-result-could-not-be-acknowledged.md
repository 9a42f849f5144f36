# A large result could not be acknowledged

**Found by** an independent, model-run test of the results, and by a second one.

**How it showed.** The acknowledgement of a result with 240 MB of events gave 503 in every attempt.

**Cause.** It deleted all pages in its own transaction. That took over 2 s, so the node closed the connection and the server rolled back.
Pruning deleted the pages of incomplete results in the same way.

**Fix.** One request deletes the pages of about 32,768 events. The node that took the acknowledgement deletes the rest in further requests, and
pruning proceeds in the same steps.

**Cost.** If that node stops within those seconds, the remaining pages are unreadable but take space until the match is pruned. All three
replicas may still upload a result that takes longer than 500 ms, which triples its space until the acknowledgement.

**Tests.** `BoundedRequestTest.Large*` and `DistantStoreTest.NodeDeletesAllPagesOfALargeAcknowledgedResult`.

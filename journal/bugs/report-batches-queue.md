# Batches of reports queued behind each other for seconds

**Found by** [a run of a whole region](../region.md#the-stores-locks).

**Symptom.** With 4,000 matches on 200 nodes, requests to the store took 0.3 to 2 s, and some timed out with an empty message.

**Cause.** A batch kept the locks of its earlier matches while it waited for a later one. Former members also sent one request for each match. The message of a
lock timeout came from the connection, which libpq had cleared.

**Fix.** A batch waits for at most one lock, a receipt carries the later record, and the message comes from the statement. See [the design](../store-locks.md).

**Tests.** `BatchWaitsOnlyForTheLockOfItsWaitingReport`, `SkippedReportsAreRepeatedBeforeTheModeEnds`, `FormerMembersOfRunningMatchesSendNoRequestForEachMatch`.

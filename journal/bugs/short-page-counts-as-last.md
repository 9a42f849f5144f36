# A decoded page of one event counted as a read of the last

Found by an independent, model-run test of the results. After a result had changed, a backend read only event 1 with `is_decoded`, and its
acknowledgement without a revision succeeded.

**Cause.** A filtered or decoded page is cut from an internal one of 1,000 events, and the store recorded the internal read.

**Fix.** While the result has unread events, an internal page with events is never the last. The reader continues with the empty page after it
only if the backend gets all of the previous one, and that read is recorded.

**Cost.** One more read of the store, only for a result that has changed since it was read.

**Test.** `ServedRangeTest.DecodedPageCountsAsTheLastOnlyIfItHasTheLastEvent`.

**A bug in the first fix.** While a node is missing, the page after the last event is an error, so no decoded read ever permitted the
acknowledgement. A model-run review found that. The error now records the read too
(`ResultTest.DecodedReadOfTheLastEventPermitsTheAcknowledgementWhileANodeIsMissing`).

# The error for a match of 0.2.0 did not name the cause

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** In a cluster with nodes of 0.2.0, a new node answered requests for their matches with 503 and said only that
a worker had not answered, although that worker was healthy.

**Cause.** The calls between workers changed in 0.3.0, and 0.2.0 ignores those that it does not know.

**Fix.** 0.2.0 cannot be changed, so the upgrade steps keep the two versions behind separate addresses. If a request for a
match of another build without an incarnation ends with `unavailable`, the error now names this cause. The record does
not tell 0.2.0 from 0.3.0, so the text also appears for a match of 0.3.0 whose nodes are down.

**Test.** `OlderReleaseTest.ErrorNamesTheVersionIfTheHoldersDoNotAnswer`.

# Open: floods without a credential

**Found by** the [review of the tests](test-review-0.3.md) and the work on [unready nodes](unready-nodes.md).

**Symptom.** Junk datagrams that use up a worker's CPU time delay its ticks, and it hands its matches over. More than
1,024 new API connections close an honest connection that has not sent its first request yet.

**Cause.** A node must read a datagram, or a connection's first request, before it can tell who sent it.

**Why it is open.** No fix was attempted. Datagrams would have to be filtered by their source in the kernel. For
connections, some limit must apply, and refusing new ones instead would let idle connections block the API.

**Tests.** `FloodKnownIssueTest.JunkDatagramsMoveNoMatch` and
`ApiKnownIssueTest.ConnectionSurvivesAFloodBeforeItsFirstRequest`, which are expected to fail.

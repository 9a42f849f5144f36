# A drain and a stalled match wait for each other (open)

**Found by** the simulator's sweep: 10 of 20,000 seeds, of which 70010811 is kept.

**Symptom.** On two hosting machines, one node restarts and is drained before the match has a standby there again. The match does not resume, and the drain does not finish
before its timeout.

**Cause.** The drained node has no replica, so its workers stop at once and refuse even an urgent standby. Its control plane then waits, because the match may
need its vote or the result that it retains.

**Not fixed.** The workers would have to accept standbys again for as long as the control plane waits, which needs a new message and an order between the two stops.
Such a match also waits if the drain succeeds, until the node is back.

**Test.** `DrainKnownIssueTest`, which is expected to fail.

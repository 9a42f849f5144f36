# A drain and a stalled match waited for each other

**Found by** the simulator's sweep: 10 of 20,000 seeds, of which 70010811 is kept.

**Symptom.** On two hosting machines, one node restarts and is drained before the match has a standby there again. The match did not resume, and the drain did not finish
before its timeout.

**Cause.** The drained node had no replica, so its workers stopped at once and refused even an urgent standby. Its control plane then waited, because the match may
need the vote on its disk.

**Fix.** While a match requires its vote, the control plane reopens the stopped workers for the standbys of stalled matches (`WorkerReopening`). When no match
does any more, it closes them and waits for a new `WorkerStopped` from each. So the node cannot exit with a standby that it has just accepted.

**Cost.** A drain that has waited for a vote takes one more check of 50 ms. A match that gets such a standby holds the drain until it ends or finds another machine, as with any draining node.

**Tests.** `EmptyDrainingNodeTest`, and `SweepSeedTest.MatchResumesIfItsOnlyOtherMachineIsDrainedDuringATakeover`, which was an expected failure.

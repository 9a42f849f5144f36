# A drain exited with 0 although a match needed its disk

**Found by** two independent, model-run tests on real processes.

**How it showed.** After a power loss, one node returned late, and another was drained and deleted meanwhile. The match stayed `unresolved`.

**Cause.** A drain waited only for live voters, and dropped even those after 20 s without a request. Outcome recovery needs every voter's entry.

**Fix.** `RequiredVotes` keeps a drain or cordon waiting while a match without an outcome lists one of the node's entries, or needs one for its
link. It asks the voters and the store for later records, and lets go of a match that the backend has acknowledged. At the timeout, the status
is 3. A removed voter is dismissed only once a remaining voter has fsynced the record that removes it.

**Cost.** Such a drain takes its whole timeout.

**What remains.** A removed voter also leaves after 10 s if its link is confirmed. If the disks of all remaining voters hang for that long,
and they then lose power, recovery needs the drained disk.

**Tests.** `DrainWaitsForTheOutcomeOrTheAcknowledgementOfAnUnresolvedMatch`, `DrainKeepsTheVoteOfAMatchWithoutReplicas`.

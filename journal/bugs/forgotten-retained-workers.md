# Some nodes did not ask the workers from before a loss of keys

**Found by** an independent, model-run test of [the fix for late record restoration](late-record-restoration.md).

**How it showed.** Six nodes ran, and a match's three holders got no answer from etcd. After all keys were deleted, a repeated creation
replaced the match if it reached a node of another build, if the keys were deleted again 40 s later, or if the node had started after
the loss.

**Cause.** A worker retained only the workers of its own build, and each loss overwrote that list. A new process has no list.

**Fix.** The list includes other builds, and keeps the entries of an earlier loss.

**What remains.** A node that starts after the loss would have to get the list from its peers. That was not attempted
(`UnnoticedRestoreKnownIssueTest.NodeThatRestartsAfterALossAsksTheBlockedMembers`).

**Tests.** `UnnoticedRestoreTest.BlockedMembersOfAnotherBuildKeepTheirId` and `BlockedMembersKeepTheirIdThroughASecondLossOfKeys`.

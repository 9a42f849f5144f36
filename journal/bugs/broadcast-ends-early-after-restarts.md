# A broadcast ended early after its replicas' nodes restarted

**Found by** a model-run review of the code, and reproduced in the simulator only. A match ends, and the nodes of all its replicas restart. They then
answer 204 for a segment that another node still serves.

**Cause.** Segments are only in memory, and a restarted node's empty list counted as a replica's answer.

**Fix.** A restarted node has new worker ids, so the final record shows whether an answer is from the replica's own run. With a saved tick in the record,
the end needs such an answer from the primary or from every standby, besides the earlier conditions. Without a saved tick, it needs them from all replicas.
A copy of the segment that is marked as the last still ends the broadcast at once. No format or message has changed.

**Rejected.** The saved tick would give the last segment's index, but the record lacks the tick rate.

**Cost.** In these cases viewers get 503 or 404 instead of 204, until 665 s after the end:

- The nodes of the primary and of a standby have restarted or are down. One restart suffices for a match without standbys.
- The match was aborted without its primary, and any replica's node has restarted. That is usually the primary's.

**Tests.** In `BroadcastTest`, `RestartOfEveryReplicaWithTheLastSegmentCausesNoEarlyEnd` and the new last step of `StandbyThatAbortsWithAShorterLogReportsNoEarlyEnd`
fail without the fix. `RestartOfOneReplicaDoesNotDelayTheEnd` limits the cost.
`AbortThatLeavesOneReplicaEndsOnceTheOtherNodesAnswer` demanded 204 after two restarts, which the second test shows can be false.
`AbortThatLeavesOneReplicaDoesNotEndWhenTheOtherNodesRestart` replaces it, with the same faults.

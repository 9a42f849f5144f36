# A broadcast ends one segment early at a standby that is cut off

**Found by** a model-run review of the code. The simulator reproduces it: one standby is cut off 20 ms before the end of a segment, the primary dies 60 ms later, and the
other standby aborts the match. The first one's node then reports the end in place of that segment.

**Cause.** The record of a standby's abort has no saved tick, so any one replica that answers defined the end.

**Fix.** If the final record has no saved tick, the broadcast ends only once every replica's node has answered, or once every segment has expired.
A majority does not suffice, because the primary learns before its standbys that a segment is saved.

**Rejected.** A replica could report the end if its next segment would end after the record's `min_tick`. But the standby that aborts can be the one
with the shorter log. In the second test below, `min_tick` is before the end of a segment that the other standby serves. The survivor cannot
distinguish that partition from two crashes, so no rule lets it report the end alone. Publishing up to `min_tick` would release unsaved events.

**Cost.** This withdraws [an earlier rule](end-of-aborted-broadcast.md). While a replica's node stays down after such an abort, viewers get every segment
that a reachable replica has, and then 404 or 503 instead of 204, for up to 665 s. After 60 s of 503, `broadcast record` exits with an error.
A shorter timeout needs the match's delay, which the record lacks.

**Tests.** In `BroadcastTest`, `StandbyThatIsCutOffWhileTheOtherAbortsReportsNoEarlyEnd` and `StandbyThatAbortsWithAShorterLogReportsNoEarlyEnd` fail without the fix.
`EndsAfterAnAbortThatLeavesOneReplica` demanded the survivor's unfounded answer. Two tests with the same faults replace it:
`AbortThatLeavesOneReplicaEndsOnceTheOtherNodesAnswer` and `AbortThatLeavesOneReplicaEndsOnceEverySegmentHasExpired`.

**Remaining.** A restarted node's empty list still counted as an answer. [A later fix](broadcast-ends-early-after-restarts.md) changed that, and replaced the first of those two tests.

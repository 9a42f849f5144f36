# After a restore of etcd, an acknowledgement deleted a more complete copy unread

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The replicas that a backup named were replaced, and the match ended elsewhere. After the restore, the old
nodes started first, and the backend read an aborted result with empty `missing_nodes`. The other nodes started, the
backend acknowledged, and they deleted their complete copies.

**Cause.** A read recorded its range only if the record showed that a copy might be missing. This record looked complete,
because all members that it named had reported. The acknowledgement then covered the best copy at its own time.

**Fix.** A read records its range whenever the result has `may_lack_events`. The later copies become orphaned files.

**Cost.** One write to etcd at the first read of such a result. That read gets `unavailable` during an etcd alarm
(`ServedRangeKnownIssueTest`). Serving it unrecorded would allow the deletion again.

**Test.** `ServedRangeAfterRestoreTest.CopyOfMembersThatTheBackupDoesNotNameIsKept`.

# An aborted result was unreadable during an etcd alarm

**Found by** the model-written test for the cost of [an earlier fix](unread-copy-after-restore.md).

**Symptom.** After a power loss of the cluster, with all nodes back, the first read of a result got `unavailable` while etcd refused writes.

**Cause.** The read had to record the served range, in case the record came from a backup and an unnamed holder returned.

**Fix.** If all members have listed their copies, the best copy counts as served without a write. A more complete copy must
be listed before an acknowledgement can cover it, and that write records the earlier range.

**Cost.** In that case the earlier range is recorded even if nobody has read it. A backend that acknowledges without reading
the later copy's last page, and its result if the match has ended, then leaves orphaned files.

**Left open.** A read still writes if the result has `missing_nodes` or `missing_event_count`, if its record was lost or is
outdated, or if an earlier read has recorded another range (`ServedRangeKnownIssueTest`). Further copies are expected there, so
the same rule would leave orphaned files after ordinary restarts. A read of a lesser copy, while the best is unreachable, is
followed by no listing at all.

**Tests.** `ServedRangeAlarmTest` fails without the fix. `ServedRangeAfterRestoreTest` fails if the listing does not record the range.

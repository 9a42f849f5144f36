# An acknowledgement deleted a copy that the backend had not read

**Found by** model-run checks of [an earlier fix](deletion-by-inference.md), which left it as a known issue.

**How it showed.** A backend read an aborted match from a stale copy. A node with more events returned, the backend
acknowledged, and those events were deleted.

**Cause.** The acknowledgement covered the best copy at its own time, not at the time of the read.

**Fix.** If a more complete copy may be missing, a read writes the served range into the record before it answers. The
acknowledgement does not exceed that range, so the returned copy becomes an orphaned file. Only a read of the last page of
events widens the range, because a result does not contain the added events.

**A wrong guess** was that the request must say what the backend has read, which would change the API.

**Limits.** The cluster does not tell readers apart, so an operator's read of the last page widens the range too.

**Cost.** One etcd write per served range of such a result. That read fails while etcd refuses writes.

**Tests.** `ServedRangeTest`.

# An acknowledgement at a node of 0.3.0 was not logged

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** During a rollout, six matches of 0.4.0 were acknowledged at a node of 0.3.0. After a restore of etcd, all
six were `aborted` and unacknowledged, and their results gave 503.

**Cause.** The old node drops the incarnation when it rewrites the record, and the holders
[logged](lost-acknowledgement.md) no record without one.

**Fix.** If the record names the replica of its copy, the holder logs it with the copy's incarnation. It also states the
acknowledged range, so that the repeated record does not cover a longer copy that is first listed after the restore.
The backup's record can lack the incarnation for the same reason. It is then identified by the last primary's replica id.

**What remains.** Matches that 0.3.0 created have no incarnation, and are not logged. Nor is a match logged by a holder whose
copy comes from a replica that the record no longer names.

**Tests.** `RewrittenRecordTest`.

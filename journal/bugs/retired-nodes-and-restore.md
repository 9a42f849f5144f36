# A restore lost the unacknowledged results of nodes that had drained with status 0

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After a rollout by cordon and the documented restore, 0 of 5 results returned.

**Cause.** A drain needed only the store's confirmation, although the retained files are the only copies newer than the backup.

**Fix.** A stopping node waits until each retained result is acknowledged, or a node that is not stopping has verified a whole
copy. See [the design](../store-recovery.md#drains).

**Cost.** With a backend that does not acknowledge, the last holder waits for `drain_timeout_s` and exits with 3. Otherwise a
rollout takes as long as the last acknowledgement, plus up to 1 s. A result that only several copies complete always waits for its acknowledgement.

**Tests.** `RetainedResultDrainTest`.

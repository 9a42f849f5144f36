# A restore lost the unacknowledged results of nodes that had drained with status 0

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After a rollout by cordon and the documented restore, 0 of 5 results returned.

**Cause.** A drain needed only the store's confirmation, although the retained files are the only copies newer than the backup.

**Fix.** A stopping node waits until each retained result is acknowledged, or a node that is not stopping has verified a whole
copy. See [the design](../store-recovery.md#drains).

A model-run review found two bugs in the first version. No copy of an incomplete result could pass the verification, so a rolling restart
after a power loss exited with 3; the copies are now compared. On a slow disk, repeated calls queued reads without a bound; a holder now reads each
match once, one at a time, and keeps the outcome for a minute.

**Cost.** With a backend that does not acknowledge, the last holder waits for `drain_timeout_s` and exits with 3. Otherwise a
rollout takes as long as the last acknowledgement, plus up to 1 s. A copy with events that no other has always waits for the acknowledgement.

**Tests.** `RetainedResultDrainTest`, `HolderOfAnIncompleteResultReliesOnACopyWithTheSameEvents`, `SlowVerificationsFinishADrain`.

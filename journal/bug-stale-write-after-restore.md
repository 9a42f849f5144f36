# Obsolete writes can commit after a restore of etcd

Both bugs are open. **Found by** the simulator's checks of results and aborts, with `open-faults/end_after_restore.toml`. That scenario
restores etcd under running nodes, which the runbook advises against. Neither bug was reproduced on real processes.

## An acknowledgement is overwritten

**How it showed.** In seeds 67, 235 and 238 of the first 300, a result that was acknowledged after the restore was offered again.

**Cause.** A write to a record compares only its revision, and a restored etcd reuses revisions. The acknowledgement got exactly
the revision that the record had before the restore. A node that had not read the record since then overwrote it:

| Seed | Reused revision | Obsolete write | Phase in the record |
| --- | --- | --- | --- |
| 67 | 24 | A standby's takeover | `running`, and then `ended` again |
| 235 | 25 | A delayed attempt to list the copies | `ended` |
| 238 | 24 | A standby's abort | `aborted` |

Any other value at that revision can be overwritten in the same way.

| Possible fix, none built | Why not |
| --- | --- |
| Compare the value as well as the revision. | This removes the cause, but changes every failover's write. Replicas learn records from each other in parsed form, and would need the stored bytes, which differ between releases. |
| Require the claim, which an acknowledgement deletes. | A match whose claim is missing could not fail over. |
| Refuse acknowledgements while the rollback marker exists. | A paused standby outlasts the marker. |

**Test.** `StaleWriteKnownIssueTest.StandbyKeepsAnAcknowledgementAtAReusedRevision`. The same steps pass with the next revision.

## A refused creation leaves an aborted match

**How it showed.** In seed 4, a match that was requested after the restore was aborted at tick 0.

**Cause.** The rollback marker refused the creation's write, so its replicas were discarded. etcd had delayed another attempt of that
write. It committed 1.1 s later, when the marker had been deleted, and the sweeper aborted the record that had no replicas.
No creation had been confirmed and no event was lost, but the id is taken.

**Possible fix, not built.** A marker that changes its value instead of being deleted would refuse the late attempt too. Every worker
would then need the marker's current revision for each creation.

**Test.** `StaleWriteKnownIssueTest.CreationSucceedsAfterALateDuplicateOfARefusedAttempt`. The same steps pass without the duplicate.

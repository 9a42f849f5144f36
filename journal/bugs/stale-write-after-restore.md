# Obsolete writes can commit after a restore of etcd

The first bug is fixed, and the second is open.
**Found by** the simulator's checks of results and aborts, with `open-faults/end_after_restore.toml`. That scenario
restores etcd under running nodes, which the runbook advises against. Neither bug was reproduced on real processes.

## An acknowledgement is overwritten

**How it showed.** In seeds 67, 235 and 238 of the first 300, a result that was acknowledged after the restore was offered again.

**Cause.** A write to a record compared only its revision, and a restored etcd reuses revisions. The acknowledgement got exactly
the revision that the record had before the restore. A node that had not read the record since then overwrote it:

| Seed | Reused revision | Obsolete write | Phase in the record |
| --- | --- | --- | --- |
| 67 | 24 | A standby's takeover | `running`, and then `ended` again |
| 235 | 25 | A delayed attempt to list the copies | `ended` |
| 238 | 24 | A standby's abort | `aborted` |

**Fix.** The transaction also compares the key's value (`StoreRequest::expected_value`). This covers the proposals of replicas, the
writes of holders, the sweeper's abort, served ranges, acknowledgements, the expiry of records, the ledger and the continuity record.
A writer that has the record from a message formats it again. If only the formatting differs, its next attempt uses the bytes from the
response. A replica whose proposal finds another record at its revision finishes, as if the revision had gone back.

**Cost.** A failover's request has one more comparison, with the key and the previous record: 867 bytes of record for a simulated match with
two standbys, and a third more in the JSON gateway's base64. It needs no further request. The effect on etcd's latency was not measured.

**Tests.** `StaleWriteTest.StandbyKeepsAnAcknowledgementAtAReusedRevision` fails without the fix. The three seeds now pass.
`EtcdTest.WriteRequiresTheExpectedValueAndRevision` checks the comparison against etcd, with both protocols.

**What remains.** Guards, and the writes to registrations, suspicions, the identity and the sweeper's cursor, compare only revisions.
No seed has shown a failure of these, and they have no test.

## A refused creation leaves an aborted match

**How it showed.** In seed 4, a match that was requested after the restore was aborted at tick 0.

**Cause.** The rollback marker refused the creation's write, so its replicas were discarded. etcd had delayed another attempt of that
write. It committed 1.1 s later, when the marker had been deleted, and the sweeper aborted the record that had no replicas.
No creation had been confirmed and no event was lost, but the id is taken.

**Attempt, not kept.** The creator kept its replicas and resent the write while only the marker refused it. Seed 4 then passed. But the
resent write has the guard from before the restore, so it could commit while its own worker still suspends creations. That risks giving the id of
an existing match to a new one, which is worse than this bug. Waiting without resending has no bound, since etcd may commit at any time.

**Possible fix, not built.** A marker that changes its value instead of being deleted would refuse the late attempt too. Every worker
would then need the marker's current revision for each creation.

**Test.** `StaleWriteKnownIssueTest.CreationSucceedsAfterALateDuplicateOfARefusedAttempt`. The same steps pass without the duplicate.

# A restore of etcd frees the id of an acknowledged match (open)

**Found by** an independent, model-run test of the operator's tools.

**How it shows.** A match is created, ended and acknowledged after the backup. After the restore, a repeated creation starts
a second match, although the retention has not passed.

**Cause.** For a missing record, [the log](lost-acknowledgement.md) yields only a ledger entry, which has no match id.

**Failed attempt.** The node wrote the logged record back if it had not expired, the id had no claim, and creations had
resumed. The id stayed taken. But if an earlier loss had let a later match take the id, and that match's holders returned
after the write, all three of its copies became orphaned files, and the backend was told that its unread result was
acknowledged. That is worse than a free id. The log also names no store, so a node on a wrong prefix would take ids there.

**Not tried.** A key that blocks creations of the id but not restorations, and expires with the retention.

**Tests.** `AcknowledgedIdKnownIssueTest` is expected to fail. The attempt failed
`AcknowledgementRecoveryTest.LoggedRecordDoesNotDisplaceALaterMatchWhoseHoldersAreDown`.

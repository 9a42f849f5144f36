# A restore of etcd undid acknowledgements whose records had expired

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** With a retention of 60 s, 12 matches were played after the backup, one holder was drained, and the
results were acknowledged and expired. After the restore, the drained node started last and offered all 8 or 9 of its results again.

**Cause.** The comparison of [the log](lost-acknowledgement.md) skipped an expired entry without a claim. It assumed
that the expiry had left a ledger entry, but the restore had removed that too.

**Fix.** The node reads the ledger bucket, and skips the entry only if the bucket has it or has evicted a later one.
The same assumption was made if another match had the id; such an entry now goes into the ledger as well.

**Cost.** One read of etcd per expired entry in each comparison, one at a time.

**Tests.** `AcknowledgementRecoveryTest.LostLedgerEntryIsWrittenAgain`, and `EvictedLedgerEntryIsNotWrittenAgain` for the bound.

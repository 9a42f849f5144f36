# A corrupt file reserved the id of an expired match

**Found by** a model-run review of the known issues, and confirmed in the simulator.

**How it showed.** A node restarted with a `*.corrupt` file whose header and log were lost. Its match had been acknowledged and had
expired, but reads got `unavailable` instead of `not_found`.

**Cause.** Such a file counts as a copy when [workers are asked before a denial](missed-restore.md). That is right until the
acknowledgement, but nothing removed the file then.

**Fix.** Its holder polls the record, as it does for other damaged files, and makes it an orphaned file at the acknowledgement.

**Limit.** If the holder is down from the acknowledgement until the expiry, the operator has to move the file away. The ledger
has no match ids and the file no incarnation, so nothing tells that expiry from a lost record.

**Test.** `CorruptOnlyCopyTest.FileWithoutHeaderDoesNotReserveTheIdOfAnAcknowledgedMatch` fails without the fix.

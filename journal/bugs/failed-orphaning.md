# A copy that could not be orphaned kept an expired id taken

**Found by** a model-run review of the code.

**How it showed.** In the simulator, a disk refused to rename a copy that the acknowledgement did not cover. After the record had
expired, reads and creations of the id got `unavailable` for as long as the rename failed.

**Cause.** The worker still named itself as a holder. Only a [failed deletion](missed-restore.md) excluded a copy.

**Fix.** A failed rename excludes it too. The file is kept, and the rename is still repeated.

**Test.** `UnnoticedRestoreTest.CopyThatCannotBeOrphanedDoesNotReserveAnExpiredId`.

# A standalone node denied a result that it had lost

**Found by** an independent, model-run test of the storage.

**Symptom.** With a corrupt header in the archive file and no log, reads gave 503, and after a restart 404.

**Cause.** The records of a standalone node are restored from its archive files, and this file restores none. No request looked
at the `*.corrupt` file.

**Fix.** Before a standalone node denies a match or fails a read, it looks for a corrupt file that cannot be rebuilt, and answers
`data_loss`. An acknowledgement renames that file to an orphaned file before it is confirmed.

A test of the fix showed a second bug: the file kept a later match with the same id from being acknowledged. The node now checks
the id again after it has deleted a copy.

**Tests.** `StandaloneLostCopyTest`. All three fail without the fix.

**Not applied to clusters.** Another node may have an intact copy, and a holder that is down at the acknowledgement cannot rename
its file. One corrupt header would then turn the correct 404 of an expired match into `data_loss`.

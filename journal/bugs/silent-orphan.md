# A partial copy became an orphaned file without a log line

**Found by** a model-run review of the known limits, and reproduced by an independent, model-run test.

**Symptom.** A node had the first events of a match, and received a copy with only the last ones. Its own copy became an
orphaned file, nothing was logged, and its events never returned to the result.

**Cause.** An archive file holds one range of events, and `ArchiveStore` had no way to report what it had set aside.

**Fix.** The next check of the copy logs `archive_error` with the file's path. A later merge that closes the gap also
merges the orphaned file. The holder of the newer copy fetches the older one at every check, so an equal copy is orphaned
only once.

Refusing the newer copy was rejected: in a small cluster it could then have no second holder.

**Cost.** Until the gap is closed, the older events can be read only as the runbook describes for orphaned files.

**Tests.** `CopyMergeTest.EachOrphanedFileIsReportedAndNotRepeated`, and
`PartialCopyTest.CopyThatClosesTheGapAlsoMergesTheOrphanedFile`.

# An unreadable or truncated archive file counted as a copy

**Found by** an independent, model-run test of stored data and the operator's tools.

**Symptom.** One of two copies had a bad sector, or had lost its second half. Nobody replaced it, and the failure of the
other machine lost saved events.

**Cause.** A holder answered probes from the file's header. It kept a file after a read error, and a missing trailer was
no error.

**Fix.** Opening a file checks that its last page is present. A holder denies having a copy whose last verification
failed with a read error, and accepts a replacement with the same end. A flipped byte or bad sector in a page is still
found only by a read or the next audit, which is at most an hour away.

**Cost.** None.

**Test.** `DamagedCopyTest.CopyWithABadSector*` and `TruncatedCopyIsReplacedBeforeItsNextAudit`.

# An old backup orphaned a later match with the same id

**Found by** an independent, model-run test of [the repetition of acknowledgements](acknowledgement-not-repeated.md).

**Symptom.** A backup had an unacknowledged result, whose id was used again after its expiry. After a restore, the later
match's copies became orphaned files.

**Cause.** Their holders read the old record before any node had repeated its acknowledgement, which makes it expire.

**Fix.** If the record's match ended before the copy's was created, the holder first waits 5 s, as it does for a missing record.
Wall clocks only choose whether it waits.

**A failed attempt** waited for a running record too. That has no time that tells an earlier match from a later one, so it delayed
the error for an id that was really taken, and `CopyDeletionTest.RunningMatchWithTheSameIdProvesNothing` failed.

**Left open.** The copies are still orphaned if the earlier match ran at the backup (`ExpiredAcknowledgementKnownIssueTest`) or has no
incarnation, or if no node repeats the acknowledgement within the wait.

**Test.** `ExpiredAcknowledgementTest.LaterMatchWithTheSameIdIsServedAfterARestore`.

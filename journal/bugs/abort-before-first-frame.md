# A result kept may_lack_events after an abort before a new primary's first frame

**Found by** an independent, model-run test of the core, from the code. The simulator reproduced it. It was not shown on real processes.

**How it showed.** After a handover, the new primary died at once, and its only standby aborted the match. The result had every saved event, but had no last page
without a `result_revision`.

**Cause.** The standby wrote the record's term into `complete_position`. Its last frame had the previous term, so no copy reached that position.

**Fix.** A standby that has the longest log uses the term of its last frame, as a primary does.

**What remains.** If the other standby's log is longer, the term of its last frame is unknown, and the record's term stays. A lower one could let a
deposed primary's unsaved frames count as complete.

**Test.** `AbortedResultTest.IsKnownToBeCompleteIfANewPrimaryFailsBeforeItsFirstFrame`.

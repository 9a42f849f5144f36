# A client misses the last saved events if the primary fails just after an exception (open)

**Found by** an independent, model-run check of request histories, twice in runs with random faults.

**Symptom.** The game threw, and the primary was paused or stopped right afterwards. A client got `match_aborted` without some events
that the result counts as saved.

**Cause.** A standby delivers only the events that it knows to be saved. The primary knows of more, and the record of an abort does
not carry its saved tick. This is what [an earlier fix](abort-cuts-off-events.md) left open.

**Why it is open.** A standby that delivered its whole log would send unsaved events. The saved tick in the record would not be
enough either, because it can rise while the abort is being written. A fix needs the primary to save its last frames before it
proposes the abort, as it does before an end. That change of the protocol was not built.

**Test.** `AbortKnownIssueTest.ClientGetsTheLastSavedEventsIfThePrimaryFailsAfterAnException` is expected to fail.

# An acknowledgement deleted a result of which only the events were read

**Found by** an independent, model-run review of the storage.

**Symptom.** The backend read an aborted result from a stale copy. A copy with the match's end returned, the backend read
the last page of events from it and acknowledged, and the game's result was deleted unread.

**Cause.** The last page of events extended the acknowledgement to the whole copy.

**Fix.** The record also notes which copy's result was served. If the match has ended after that copy, the acknowledgement
covers only that copy, and the complete ones become orphaned files.

**Test.** `ServedRangeAfterRestoreTest.CopyWithTheEndIsKeptIfOnlyItsEventsWereRead`.

# One player kept an ended match on its nodes

Found by an independent, model-run test of the guards. A player acknowledged one event every 4 s. The match's game processes stayed, a drain
exited with 3, and a cordon did not end.

**Cause.** Each acknowledgement renewed the 10 s timeout of an ended session.

**Fix.** An ended session has `kMaxEventBacklogAge` in total, like a running one.

**Cost.** A client whose link needs more than 30 s for its last events gets `too_far_behind`.

**Test.** `SessionEndTest.SlowAcknowledgementsDoNotPostponeTheEndBeyondTheBacklogTimeout`.

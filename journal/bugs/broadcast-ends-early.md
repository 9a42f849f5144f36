# A standby that was cut off before the end ended the broadcast early

**Found by** an independent, model-run test of the clients, on real processes.

**Symptom.** A standby's node was cut off from its peers within 100 ms before the last tick. It answered 204 for the last segment, which the others served, and
`tickwire broadcast record` exited with 0 without it (5 of 6 runs).

**Cause.** Any listed replica with a segment counted as one that had followed the match to its end. An abort had the same fault.

**Fix.** Without a majority of the replicas, only the segment that is marked as the last ends an ended match's broadcast. After an abort that the primary
proposed, its node must answer.

**Cost.** If only a standby without the end is left, viewers get 503 instead of 204, for up to 665 s after the end.

**Remaining.** If a standby or outcome recovery aborts the match, the record has no saved tick, and any replica with segments still defines the end.
A wrong 204 then needs the loss of the primary and a cut-off standby together. [A later fix](broadcast-ends-early-at-cut-off-standby.md) removed that rule.

**Test.** `BroadcastTest.StandbyThatIsCutOffJustBeforeTheOutcomeReportsNoEnd`.

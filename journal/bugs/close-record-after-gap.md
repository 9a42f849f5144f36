# A damaged frame made a node offer an acknowledged result again

**Found by** an independent, model-run test of stored data and the operator's tools.

**Symptom.** After one flipped byte in old replay data and a restart, a standalone node offered an acknowledged match as
aborted.

**Cause.** The reader forgot a replica at a gap in its frames, so it ignored the close record, and the recovery took the
log for open.

**Fix.** The reader stops indexing frames at the gap, but accepts the close record. That record also closes earlier logs
of the replica whose superseding history is damaged.

**Cost.** None.

**Test.** `DamagedSegmentTest.ClosedLogWithADamagedFrameIsNotRecovered` and
`CloseRecordAppliesToALogWhoseSuccessorLacksItsHistory`.

# A truncated segment needed a restart of the node

**Found by** the project's list of known limits.

**Symptom.** The node saved no events until an operator restarted it, and kept all new records in memory.

**Cause.** The guard's error was permanent, and stopped every commit.

**Fix.** The writer continues in a new segment, but no record counts as durable while a running replica needs the lost
segment. It requests a trim, which writes the replica's events and a checkpoint again. The node is healthy once each
such replica has done that or has been closed.

A model-run test of this fix found that a restart then offered an acknowledged match again, because its close record had
been in the lost part. So the repair ends with a new segment header, which excludes the damaged segment from the next
recovery (`DamagedSegmentTest.LogWhoseCloseRecordWasTruncatedIsNotRecovered`).

**Cost.** A replica is trimmed at most every 10 s, so a match without standbys can wait that long for its events. Its
earlier ticks cannot be replayed.

**Test.** `JournalThreadTest.RecordsAreDurableAgainOnceEveryDamagedLogIsRewrittenOrClosed`.

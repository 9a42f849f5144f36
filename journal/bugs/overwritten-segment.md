# A node kept saving events into a segment that had lost its earlier records

**Found by** an independent, model-run test of stored data and the operator's tools.

**Symptom.** After `cp` of a backup over the current segment, or a truncation just before a write, the node stayed
ready. After a restart it had 10 of 70 saved events.

**Cause.** The guard compared only the inode and the size. A backup has the same zero padding, and a write extends a
truncated file again.

**Fix.** After each write, `DirectLogFile` reads back the last block before that write which is not all zeros. A
difference marks the segment as lost. Reading the previous record's header would not work, because each write repeats
the last partial block. The check does not cover a closed segment that is overwritten with a copy from its last 256 KiB;
readers report that as corruption.

**Cost.** One direct read of 4 KiB per commit, on the journal thread, before events count as saved. Its latency was not
measured.

**Test.** `JournalThreadTest.NothingIsDurableAfterAnOlderCopyOverwroteTheSegment`.

# Damage to the end of a killed node's journal was not reported

**Found by** an independent, model-run test of stored data, with [other unreported damage](unreported-segment-damage.md).

**How it showed.** After a kill, the newest segment was truncated, or sectors of its last batch were zeroed. The tools read the shorter log and exited with 0.

**Cause.** Only later records of the same file stated that a batch had been synced, so the damage looked like an interrupted write.

**Fix.** After each sync, the writer overwrites 16 bytes of `synced-size` with the segment's durable size. It does not sync them: the page cache survives a kill, and an
older value is a true lower bound. The checksum covers the segment's inode and birth time, so a copy of a running directory is not reported, whatever the order of its files.

**Not built.** An extended attribute would change the segment's inode with each commit. A size in a file's name would make a copy of a running directory fail on the renamed file.

**Cost.** One buffered write for each commit, about 30 us of CPU time with cold caches (real, three runs of 500 writes on a loaded machine).

**What remains.** After a power loss, the file can be as old as the kernel's last writeback. Damage to later records then leaves the disk of a run that lost power
before those records. Only a second fsync for each commit would tell the two apart. A copy of a killed node's directory is not checked either.

**Tests.** `DamageToTheLastBatchIsReportedWithoutAStop`, `CopyOfARunningJournalIsNotCorruptIfItsSegmentWasCopiedFirst`.

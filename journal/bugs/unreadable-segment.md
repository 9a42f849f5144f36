# One unreadable segment hid all results of a node, and disabled its quota

**Found by** an independent, model-run test of leads from a code review, and one of the runtime.

**Symptom.** With EIO on one segment, a restarted node served none of its archive files, and its journal grew to four
times the quota. A failed `stat` dropped a segment from the recovery for good.

**Cause.** The recovery failed as a whole and repeated for ever, and segments were deleted strictly in order. The
directory listing skipped a file after any error.

**Fix.** The fourth attempt treats a read error as corruption. The node then keeps the segments of the earlier runs for
its next start, and the quota deletes later ones. `recovered.twr` lists the recovered logs, so that the next start does
not offer their results again. The listing skips a file only for ENOENT. Giving the segments up after some attempts was
rejected, because a wrong file permission would then lose saved events.

**Cost.** Until a start can read the file, or an operator moves it away, the kept segments use part of the quota, and
each restart adds to them. Meanwhile a match in that file is missing or incomplete on this node.

**Test.** `DamagedCopyTest.UnreadableSegmentHidesNoArchiveFileAndIsRecoveredByALaterStart`,
`DamagedSegmentTest.IncompleteRecovery*`, `PendingRecoveryTest` and
`DiskFaultTest.SegmentWhoseAttributesCannotBeReadIsAReadError`.

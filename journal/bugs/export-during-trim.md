# `match export` failed when a running node deleted a segment

**Found by** an independent, model-run test of leads from a code review.

**Symptom.** About one export in 800 exited with 1 and reported corruption.

**Cause.** The quota deleted a segment between the scan and the read.

**Fix.** The tools keep the 16 oldest segments of the match open in each directory, and scan again if one has vanished
before that. A reader that the node overtakes by more than those 16 segments still fails.

**Cost.** A deleted segment keeps its disk space until the tool exits.

**Test.** `DiskFaultTest.ExportReadsASegmentThatWasDeletedAfterTheScan`.

# The checks of free space missed inodes and a separate journal volume

**Found by** an independent, model-run test of leads from a code review, and one of the operator's tools.

**Symptom.** A node without free inodes stayed ready, but could write no archive file. `doctor` passed a node whose
journal was on a full volume.

**Cause.** Only free blocks were counted, and `doctor` measured the data directory.

**Fix.** Fewer than 32 free inodes count as a full disk. `doctor` measures the journal directory.

**Cost.** None.

**Test.** `DiskFaultTest.JournalIsUnhealthyWithoutFreeInodes` and `DoctorMeasuresTheVolumeOfTheJournal`.

# Changed tests of quorum reads and voters

Model-written. See [the design entry](../quorum-reads.md).

| Test | Change | Reason and replacement |
| --- | --- | --- |
| `PeerPartitionKnownIssueTest.MinorityIssuesNoTokenAfterARequestedAbort` | Now passing, in `PeerPartitionTest` | The bug is fixed. Same trigger and assertion. |
| `PeerPartitionTest.MinorityGivesNoAnswerOfARunningMatchAfterTheAbort` | Ported | It also expected a command to succeed 3 s into the partition, which was the 5 s rule. The times and the other assertions are the same. |
| `OutcomeRecoveryTest.MinorityThatReleasesTicksIsNotStopped` | Ported | It showed by a command that the match still played. That answer can be wrong (`MinorityGivesNoAnswerAfterTheMajorityHasAbortedAndRestarted`), so a client's events show it now. |
| `StaleCopyTest.CopyOfADeposedPrimaryDoesNotStandInForThoseOfAnAbortedMatch` | Ported | An isolated primary no longer gets a command, so the command is sent 3 ms before the partition. The test still asserts that the fork has its events. |
| The round trip of a creation in `tests/runtime/api_test.cpp` | Extended | Its spec also has a `failure_tolerance` of 2. |
| `SweepSeedTest.*`, `EndKnownIssueTest.*` | Added | Three seeds that had no test and now pass, and one open bug. |
| `RandomizedReplicationTest.*` | Extended | Each test also runs with a `failure_tolerance` of 2. The runs with 1 are unchanged. |
| `QuickSweepTest` | Extended | A quarter of the seeds with two standbys now have a `failure_tolerance` of 2, and half of those a further fault of two replicas. The draws have their own random stream. For those seeds an abort is accepted only after the loss of all replicas, and a lost standby gets the waiver of an only standby. With that draw removed, so with their former workload, all 2,000 seeds passed once at c9a44215 (6 marked as known issues). |
| Tests of `tests/replication` with `Spare` in their names | Renamed | The term is now `Learner`. Their bodies changed only in identifiers. |

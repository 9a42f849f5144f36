# A primary that received nothing replaced its healthy standbys

An independent, model-run test of partitions found this.

**How it showed.** One zone could send but not receive. Its primaries seeded spares in their own zone and proposed them. The
writes committed, the healthy standbys discarded themselves, and nearly all those matches were aborted.

**Cause.** Only a proposal that shortened the list of standbys needed a recent answer of etcd. A replacement did not, and it
came 150 ms before the standbys would have taken over.

**Fix.** Every proposal of a primary that drops a standby, except a re-election, needs an answer from within the last failure
timeout. That answer is therefore later than the start of the standby's silence. The primary reads etcd while the spare is
seeded, so a stalled match normally does not wait for it.

**Cost.** Up to 20 reads a second for each worker that replaces a lost standby, and one read before a planned replacement.

**Test.** `StoreTroubleTest.PrimaryThatHearsNothingFromTheStoreProposesNoReplacementOfItsStandby`.

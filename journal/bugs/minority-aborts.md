# Two cut-off machines aborted every healthy match

**Found by** an independent, model-run check of recorded histories, on real processes.

**How it showed.** Two of seven machines lost their links to the other five for 15 s, but still reached each other and
etcd. They held no replica. All six matches were aborted with `all its replicas are unreachable`.

**Cause.** The record scan aborted a match after 10 s of silence if a second machine confirmed the silence. Only a
machine on the same side of the partition can answer, so it always confirmed. The guard assumed that a partition also
takes etcd from one side.

A standby made the same mistake. It aborted after 10 s without the primary and the other standby, on the argument that a
live primary would have removed it. That is false if the primary lacks etcd, or has no other standby to keep.

**Fix.** `WorkerSuspicion` writes one key per silent worker, and reads it again after 7.5 s. Each machine already reads
its records' revisions every 2 to 5 s; that request now includes these keys, and a worker deletes its own. The scan and
the standby both abort only if every key has stayed. The wait overlaps the 10 s of silence.

**Designs that were dropped.**

- A majority of witnesses. It fails when most machines are on the side without the replicas, or are dead.
- A flag in the match record. Its write changes the revision, which restarts a takeover in progress.
- One key per match. Two standbys that rightly want to abort would veto each other for ever, unless the key names the
  suspects. With names, a scan that adds a live standby to them restarts that standby's wait again and again.
- Deleting the worker's registration, which it would write again. That also suspends its creations, so a partition
  would stop the healthy side from creating matches.

The witness stays. It protects replicas that have lost etcd but not their peers.

**After the fix,** an independent, model-run test of it blocked all inbound UDP of the three replicas, and the match was
still aborted: a worker reported the key to itself through its peer socket. It now handles its own keys directly.

A second lead held in the simulator. One worker reads for its whole machine, and postpones the others' rounds. If its
node lacks etcd, their vetoes came after up to 9.6 s. A worker whose last round got no answer now reads only for itself
(`SharedMachineVetoTest`). Its first failed round still postpones the others once. That change has had no independent test.

**Cost.** One more key per worker in an existing read. An abort by the scan takes one more probe round, 1 s, and two
requests per silent replica. While a partition lasts, each scan of a match on the other side costs up to three writes
and three deletions. A match whose replicas are alive but cannot reach each other now waits for the network. The keys
of dead workers are deleted by every 64th page of the scan.

**Tests.** `AbortVetoTest`. Without the fix, the tests with a live replica fail.

# A node whose disk hung kept its primaries and took new ones

**Found by** an independent, model-run test of suspected faults.

**Cause.** The journal's thread published its health after each commit, so never while it was blocked. Only `/readyz` had a timeout.

**Fix.** The thread publishes the start of its commit, and the workers take 5 s of it for an unhealthy disk, as they do a full one.

**Still open.** A primary or an only standby that no other machine can take stays, and its frames wait in memory, as on a full disk. Two bounds were considered and
not built. Discarding replicas would turn a long stall of shared storage into aborts. Dropping queued frames leaves a gap in a log, which
needs the repair of damaged logs, also for matches that end meanwhile.

**Tests.** `HungDiskTest`, `JournalIsUnhealthyWhileACommitHangs`, and `HungDiskKnownIssueTest` for the open case.

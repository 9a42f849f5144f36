# An abort was published before any disk had it

**Found by** an independent, model-run test of replication on real processes.

**How it showed.** After a power loss and during an outage of the store, all nodes answered `aborted`. After the next restart, in which one
node stayed down, they answered `unresolved`. With a lost disk, that was permanent.

**Cause.** Rule O3 covered only `ended`. The result of outcome recovery was published from memory, and only the recovering node and those that
later asked it wrote it down, without waiting. A decided abort needed no fsync either.

**Fix.** O3 covers both outcomes. Outcome recovery sends its record to every voter (`StoreOutcomeRequest`), waits for their fsyncs, and
publishes what a disk has. The simulator's `InvariantMonitor` reports any outcome that leaves a node before a voter has fsynced it, and
`outcome.pml` has the invariant `durable_outcome`.

**Cost.** One fsync per abort, and one more call per voter in a recovery. An abort waits while the disks of all voters are full or hang.

**What remains.** While every node that has the outcome is down and the store lacks it, the API can only say `unresolved`.

**Tests.** `PublishedAbortOutlivesAnImmediatePowerLossWithoutTheLastNode`, `DecidedAbortIsPublishedOnlyAfterAnFsync`,
`RecoveryHasNoOutcomeUntilADiskHasIt`.

# Nodes deleted results that nobody had acknowledged

**Found by** independent, model-run tests of the storage, the operator's tools and the runtime, and by a model-run review.

**How it showed.** All copies of an unacknowledged result were deleted after one `etcdctl del`, after a start on a clone of
etcd, and after a restore that was followed by a repeated creation. Replicas that had played on after an acknowledged
abort deleted their events if their clocks were 20 s behind. A copy overwrote that of another match with the same id. In
the other direction, a raised retention or a crash of a standalone node offered an acknowledged result again.

**Cause.** A match had no identity but its id. So a missing key, the periods in `continuity`, a difference of wall clocks
and the word of any match with that id all counted as proof.

**Fix.**

- Each match has an *incarnation*, the random id of the replica that created it. It is in the spec, and so in every log,
  and in the record, the claim, the archive file and the calls to holders.
- The acknowledgement records which range the backend could read. A copy is deleted only if its incarnation is the
  record's and that range contains it, or if that incarnation's primary confirms two durable replicas.
- An expiring record leaves its incarnation and range in a *ledger* of at most 4,096 keys with 256 entries each.
  Tombstones were unbounded, and a clock that had been ahead made every match leave one. Now only records without an
  incarnation do. Dropping those too let a returning node of 0.3.0 offer its results again.
- In every other case the file stays. Clocks only choose between restoring a record and orphaning the file.
- A copy of another incarnation is moved aside instead of overwritten, and no orphaned file replaces another.
- A standalone node deletes a copy only after its log's close is durable, and confirms the acknowledgement after that.

| Rejected | Why |
| --- | --- |
| Let an existing claim override `continuity` | Deleting two keys, or a cloned etcd, still deletes the result. |
| A tombstone only while a holder has not confirmed its deletion | Removed standbys and restored disk images are not known holders, and would offer the result again. |
| One ledger page per sweep | A holder would have to read every page. |
| The incarnation in the file's trailer | 0.3.0 takes a longer trailer for corruption. It skips a page without events. |

**A wrong guess.** The spec's hash also identified a level, so the incarnation made every level new, and the replicas of
each match loaded one after another. `GameLoadTest` caught it.

**Cost.** An expiry takes up to three etcd requests instead of one or two. A full ledger has about a million entries and 20 MB
(calculated), which is two days of a region with 350 matches a minute. A node that returns later keeps an orphaned file.
So does a removed standby's copy from 0.3.0, and a copy that was out of reach at the acknowledgement of an abort. The
replication messages are at version 5, and 0.3.0 cannot read new logs.

**Tests.** `CopyDeletionTest` in `tests/node/copy_deletion_test.cpp`, `PartialCopyTest`, and
`CommandLineTest.KilledStandaloneNodeDoesNotOfferAnAcknowledgedResultAgain`.

# A node that missed a restore of etcd denied a match and gave its id away

**Found by** the sweep (seeds 100411 and 206645), and left as a known issue by [an earlier fix](unnoticed-restore.md).

**How it showed.** After a restore under running nodes, a node answered `not_found` for an existing match, and a repeated
creation started a second match with its id. A node that started with an empty disk in an emptied etcd denied results too.

**Cause.** Each worker judged by etcd's answers alone. If it has seen no revision after the backup, or the revision has caught
up, those are the same as in a cluster where the match never existed.

**Fix.** The evidence now comes from other workers.

- With fewer than 32 workers of its build, a worker asks all registered workers before it denies or creates a match. Holders of
  copies now answer too, not only replicas. That does not depend on how slow etcd is.
- A worker that notices a restore, or the loss of all keys, writes the key `rollback`. Every creation and every denial
  requires in its own transaction that this key is absent, and every worker that reads it checks its copies. So the first worker that
  notices suspends a fleet of any size.
- A node with an empty disk cannot tell an emptied etcd from a new one, and finds no worker in it to ask. It now denies no
  match until the others have had time to register again.

**Not built.**

| Option | Why not |
| --- | --- |
| Compare a key that the worker has written itself | The backup has that key unless the worker has written it since, and then the worker has also seen a later revision. It helps only if the revision has caught up, and needs periodic writes by every worker. |
| Suspend creations after each new connection to etcd | The loss of one member would stop creations for seconds, and a gRPC proxy hides the restart. |
| Ask all workers of a large fleet | Thousands of calls per creation |
| Make a node with an empty disk wait before it creates | Every new cluster would refuse matches for 3 s. |

**What remains.**

- With 32 or more workers, a worker that cannot notice the restore is unprotected until one that can has written `rollback`.
  Until then nothing that it reads differs from a cluster without the match. If the revision has caught up before any worker's
  next request, none writes the key, and the window lasts until the holders have restored their records
  (`UnnoticedRestoreKnownIssueTest`). Two nodes with empty disks that start in an emptied etcd can create a match in the same window.
- A holder counts as down if etcd does not list it, or if it does not answer within 200 ms. Before a creation, that is 10 ms for
  a worker that has missed its last query. Seeds 211197 and 214200 still fail: all holders are down when the keys are deleted.
- The workers are asked at the start of a creation. A competing creation that commits after that, and is then lost, is not found.
- `DeposedPrimaryKnownIssueTest` still fails. Only creations compare `rollback`, so that no failover waits.

**Cost.** In a small cluster, a creation makes one call to each worker, beside its read of etcd. After a worker has failed,
creations through each other worker wait 200 ms once, and then up to 10 ms. A new node answers `not_found` only after 3 s.
An attempt of a refused creation that etcd executes after `rollback` is gone leaves a record without replicas, which is aborted.

**Tests.** `UnnoticedRestoreTest`. Seven of its eight tests fail without the fix. The sweep no longer marks a `not_found` after a
restore as a known issue.

Real: six nodes, `etcdctl snapshot restore` while they were paused, 40 writes to advance the revision, and holders that resumed
100 ms after the request. Without the fix, 2 of 3 reads got `not_found`, and 3 of 3 repeated creations started a second match.
With it, none of the six did.

The new calls change the simulator's random draws, which exposed four tests that depended on them.

| Test | Finding |
| --- | --- |
| `RateReturnsWithinASecondOfARefusal` | It assumed which of three equal nodes refuses. It now checks the one that the error names. |
| `MatchOutlivesTheLossOfTheStoresRevisions` | Its match survived, with a record at one of the store's first revisions. The store now starts at a higher one. |
| `MatchesOfAFailedMachineSpreadEvenly` | Seed 3 failed with two earlier versions of the fix. Of 120 seeds, 1 failed without the fix and 2 with its first version. |
| Seed 181 of the sweep | It had 18 snapshots in a second of overload with the first version. Its reduced scenario failed on 7 of 200 seeds without the fix, and on 11 with that version. |

The last two pass because later versions draw differently: a worker does not call itself, and does not shuffle a sample that it has.

## Tests that passed by their seeds

An independent, model-run review then looked for the causes of those two. All counts are simulated.

**`MatchesOfAFailedMachineSpreadEvenly`** failed with 1 of seeds 1 to 240. With seed 178 the survivors had 13, 13, 12 and 10
primaries, and the test allows 11 to 13. Each match goes to the less loaded of its two standbys, without regard to the takeovers that
follow. The last node was a standby of four of the ten matches. It got one, lost one to a node with fewer primaries, and lost two
to nodes with as many. No load exceeded 0.25 and no rate was lowered, so no promise is broken. The test's bound is one that this rule
usually meets but does not guarantee, and it is unchanged. For a full cluster, uneven takeovers are a known issue
(`FullClusterKnownIssueTest`).

**The scenario of seed 181** failed with 13 of seeds 1 to 200, always with fewer than 20 snapshots in a second.

| Seeds | Cause | State |
| --- | --- | --- |
| 11 | The restarted worker filled up with spectators, and [dropped snapshots whose ticks were replicated together](superseded-snapshots.md). No known issue covered that. | Fixed |
| 2 | After the kill in a full cluster, a survivor could not keep the minimum rate and handed a match over. Its two players missed the rate once. | A known issue: `FullClusterKeepsTheMinimumRateAfterAFault` and `HandoverThroughASlowStoreKeepsTheMinimumRate` |

With that fix, and two unrelated changes to admission, 3 of the 200 seeds fail. All three are of the second kind, with handovers
of 100 to 200 ms. Seed 181 therefore still passes by its draws.

## Restarted holders and undeletable copies

An independent, model-run test of this fix found two bugs on real processes. With the fixes, each of its two cases held in 3 of 3 runs.

- A backup lists the old worker ids of holders that have restarted since, and "has restarted" counted as "no copy". The query now
  goes to the worker that owns the address (`HoldersThatRestartedAfterTheBackupKeepTheId`).
- An obsolete copy that could not be deleted kept its expired id taken. It no longer counts (`UndeletableCopyDoesNotReserveAnExpiredId`).

Holders that joined after the backup, and two nodes with empty disks after a restore, remain in `UnnoticedRestoreKnownIssueTest`.

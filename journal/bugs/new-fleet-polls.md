# The polls of new workers delayed a fleet's first failovers

**Found by** `FleetModelTest` in the sanitizer builds, after [the fix of missed restores](missed-restore.md).

**How it showed.** In the model of [this entry](zone-loss-store-load.md), 19 of the seeds 71 to 102 failed, against 9 before
that fix and 6 with 0.3.0.

**Cause.** A worker with an empty disk waited for its first `not_found` like a worker that has noticed a loss, and polled etcd meanwhile.
In a new fleet all workers do that at once. A slow etcd lengthens the wait, and so adds polls.

**Fix.** That wait sends no request. Once it is over, the key `rollback` prevents a denial if a recovery is under way.
The same 9 seeds fail as before.

**Wrong guess.** The search for holders lists workers in etcd. Without the search, the number of failures did not fall.

**Test.** `FleetModelTest`, in the sanitizer builds.

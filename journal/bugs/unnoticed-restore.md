# Running nodes did not notice a restore of etcd

**Found by** model-run checks of [an earlier fix](uncertain-not-found.md), which left it as a known issue.

**How it showed.** After a restore under running nodes, a result that the backup lacked was `not_found` for seconds, and a
repeated creation could take its id.

**Cause.** A worker suspended creations only if its registration was missing, and a backup has every registration.

**Fix.** Each response carries etcd's revision and cluster id. Requests are linearizable, so a revision below one that
was known when the attempt was sent shows a restore. Comparing with the latest response instead would take reordered
answers for one. The worker then checks its copies and suspends creations. Until they resume, it answers `unavailable` for
a missing record, because it could otherwise place a creation on workers that have noticed nothing.

**What remains.** With the same cluster id, a worker notices nothing if it saw no revision after the backup, or if etcd's
revision has caught up before its next request. Seed 14891 of the sweep still gives one id to two matches.

**Cost.** No further request. After a restore, creations fail for 3 s or more.

**Tests.** `CertainAbsenceTest.ResultIsNotDeniedRightAfterARestoreUnderRunningNodes` and the test after it. No test
restores a real etcd under running nodes.

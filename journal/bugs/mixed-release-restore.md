# After a restore during an upgrade, matches of 0.3.0 were denied

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** Three nodes of 0.3.0 and three of 0.4.0 were stopped for a restore of etcd, and started together. From about 3 to 5 s
after the start, a node of 0.4.0 gave 404 for matches of 0.3.0 that the backup lacked. In the simulator, it also gave their ids away.

**Cause.** The creation barrier ends after 3 s unless a holder announces its recovery. A holder of 0.3.0 announces nothing, reserves no
id, and restores the record of an unfinished copy only after 5 s.

**Fix.** A registration does not name the release. So 1 s before its first barrier would end, a worker probes the workers of
other builds. One that answers `FindReplicaRequest` but not `ReadWallTimeRequest` is from before 0.4.0, and the barrier then
lasts another 7 s. A node with an empty disk prolongs only its suspension of `not_found`.

**Cost.** While old nodes run, that wait at a node's start is about 10 s instead of 3 s. Each probe counts as malformed messages
on the old worker. A cluster of only 0.4.0 waits no longer; a restarted worker that has found no running match lists the other builds once.

**Tests.** `MixedReleaseRestoreTest`: three cases fail without the fix, and two check that another build of 0.4.0, or a stopped
build, delays nothing. The simulator cannot run 0.3.0, so the holders ignore the newer calls and reach etcd only after 5 s.

**Still open.** The probe misses old nodes that start more than 2 s after the new one
(`MixedReleaseKnownIssueTest.MatchIsNotDeniedAfterALateStartOfItsHolders`). Their matches are denied while they are down in any release,
but here for another 5 s. Waiting for silent workers would delay every cluster that has the registration of a dead build.
Asking the old nodes for a copy before each denial was not chosen: that search does not run with 32 or more workers.

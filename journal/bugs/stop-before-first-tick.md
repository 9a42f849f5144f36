# A match vanished if its node stopped right after the creation

**Found by** an independent, model-run test that sent SIGINT to all nodes and restored etcd.

**How it showed.** A match that had been confirmed milliseconds before the signal was `not_found`. On a standalone node, a stop
and a restart were enough.

**Cause.** Tick 1 is due one to two tick periods after the creation. A log without a tick and without a record is taken for an
[interrupted creation](interrupted-creation-orphan.md), and its copy is deleted.

**Fix.** A stopping worker keeps running until each match that it has created has journaled tick 1, or cannot append a frame.
Meanwhile it takes no response from etcd, so no further creation completes. The match is then recovered as `aborted`.

**Cost.** A stop right after a creation takes up to two more tick periods per worker.

**Test.** `CommandLineTest.MatchIsRecoveredAfterAStopBeforeItsFirstTick` failed in 10 of 10 runs without the fix, and passed 30 of
30 with it. Three real nodes got SIGINT right after a creation, and its record and claim were deleted before their restart:

| Tick rate | Matches lost before | Now |
| --- | --- | --- |
| 60 | 5 of 5 | 0 of 4 |
| 20 | 5 of 5 | 2 of 4 |

**Still open.** The match vanishes with its record if its replicas are killed or lose power before tick 1 is on a disk. A primary also
appends no frame once all its standbys are overdue, which probably explains the remaining losses at 20 ticks per second.

**Failed attempt at that.** The router repeated a creation's status query until `saved_tick` was at least 1.
`ConfirmedCreationOutlivesTheLossOfAllKeysAndOfPower` still got `not_found`. The probable cause, from reading the code: the emptied
store gets its new id within 500 ms of the creation, and so counts as [another cluster's](result-of-interim-store.md). The
attempt also made each creation wait for slow disks, and 50 creations took 140 etcd requests, where
`PlacementTest.CreationCostsOneReadAndOneWrite` allows 120. A wait in the primary would avoid the repeated queries, and was not tried.

# A short fault collapsed a busy cluster

**Found by** an independent, model-run test of the system's limits.

**How it showed.** After a pause of 0.3 s of one of four nodes, 260 small matches got about 3 snapshots/s for minutes. Full matches stayed at 28
snapshots/s beside an idle node. A short stall of all nodes caused two changes of primary per match.

**Cause.** Each replica blamed its own primary or standby for an overload that all workers shared. Its handovers, takeovers, new standbys and
heartbeats added to that load. A returned worker took one match per second, and cooldowns kept it idle.

**Fix and cost.** See [overload-recovery.md](../overload-recovery.md).

**Test.** `BusyClusterTest`, `StallMeterTest` and `MovePlannerTest.LateWorkersMakeNoPrimaryASuspectThatReceivesClients`.

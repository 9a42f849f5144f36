# A slow machine got standbys because it was empty

**Found by** the measurements of [load control](../overload-control.md), and suspected again after [a region's aborts](standby-behind-a-queue.md).

**Cause.** There were two.

- A worker without replicas sent no probes and saw no stalls. Its slow mark expired, or never started if its first stall had emptied it. It then
  had the best score.
- A placement probes workers that report room first, and chose among the first eight. If the healthy workers were too full for a new match, those eight
  could all be slow, although a full worker has room for a standby.

**Fix.** An empty worker keeps probing while it is marked, and for 15 s after a long stall. A late round counts as a stall. If the best worker of
a standby's first round is slow, the placement also probes full workers whose zone is no worse.

**Rejected.** Reporting a slow worker as full would hide a distant zone from the search for a better zone. Refusing standbys on a slow machine would leave
matches with one standby wherever all hosts stall.

**Cost.** Such an empty worker sends about 60 probes a second. A placement that first finds only slow workers sends up to 24 more.

**Tests.** `EmptyWorkerCountsAsSlowWhileItKeepsStalling`, `EmptyWorkerCountsAsSlowWhileItLosesMostDatagrams` and
`FullWorkersGetStandbysBeforeTheEmptyOnesOfAStallingMachine`. No case on real processes covers this alone.

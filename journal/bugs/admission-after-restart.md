# Workers admitted too many matches after restarts

**Found by** an independent, model-run review, in the simulator. A restarted worker took most of a burst of creations, and
its clients got 5 snapshots per second. After three drains, a full cluster fell below 20 when a machine failed.

**Causes.** A worker ignored its peers' snapshot cost once it had one sample, although its first samples are mostly the
default cost. Separately, every match that had changed its primary reduced the reserve for takeovers until it ended.

**Fix.** The peers' cost is a lower bound, up to what the worker itself has timed. New matches and spectators need the
complete reserve. The snapshot rate and the seats of running matches still use the reduced one.

A first version also used the peers' cost as the recent cost of a worker without samples. Its empty seats then made it
decline handovers. The two changes were not measured separately.

**Result.** The two scenarios failed 5 and 10 of 12 seeds before, and none of 6 each after. Of 400 overloaded seeds of the
sweep, 6 failed before and 5 after.

**Still open.** The numbers name files in `open-faults/`.

- A draining worker admits spectators as it empties, and can hand most matches to one standby (881010871, 9005119, 9071591).
- A client that joins a busy worker under a downlink cap can get 16 to 18 snapshots in a second (9002779, 9082363, 9097863).
  Making up for skipped snapshots on every highly loaded worker changed none of these runs.
- A join can be refused above the minimum rate (sweep_5524150). The cause is not known.

**Tests.** `CreationBurstTest` and `CostModelTest.PeerSnapshotCostAppliesUpToTheOwnMeasurement`.

# Large fleets found no standby or no room beside idle machines

**Found by** an independent, model-run test of fleets of up to 1,000 workers.

**Symptom.** After a rolling restart or the loss of a zone, matches stood still for minutes, and last copies were not
duplicated. In a nearly full fleet, most creations got `resource_exhausted` although some machines were idle.

**Cause.** From 32 workers on, a sample was accepted at any age, so that the loss of a zone would cause no listing. A
restarted worker has a new id, so an old sample could have no live worker. A search also probed only 24 workers, those of
unused zones first, and one refusal ended a creation.

**Fix.** A sample expires after 10 s in every fleet. An urgent search still uses the old one, but starts the refresh. The
last round of a search probes the rest of the sample. After a refusal, a creation scans the fleet in pages of 256 workers.

**Cost.** Each worker that searches reads 32 records at most every 10 s, or after a failed search. These reads have a lower
priority than the writes of a failover. A refusal in a full fleet probes every worker that it can reach within 1.2 s.

To bound that traffic, a worker runs at most four scans at once, and none for 5 s after one has failed. So room that
appears in those 5 s can be missed. An index of the workers with room would be exact, but would need a write to etcd
whenever a worker's load crosses its limit.

**Tests.** `FleetPlacementTest.StandbysAreFoundAfterTheLossOfMostWorkers`,
`FailoverFindsAStandbyAfterEveryOtherWorkerHasRestarted` and `CreationFindsTheOnlyWorkersWithRoom`.

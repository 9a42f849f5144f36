# Replicas shared a zone although another was available

**Found by** independent, model-run tests of large fleets and of fault histories.

**Symptom.** Most matches had two replicas in one zone after a rolling restart, or with 10 ms between zones. The loss of
that zone then aborted them. New matches also missed a small zone.

**Cause.** The first worker to answer a probe gave the others 8 ms, and the nearest worker is in the same zone. A sample of
32 workers can lack a zone, above all an [old one](stale-worker-sample.md). Nothing repaired a shared zone.

**Fix.** A search that is not urgent waits 50 ms for an unused zone. Before it accepts a shared zone, it tries the workers
that `ZoneSampler` has from a page of 256 records. A primary whose replicas share a zone searches again, at intervals
that grow to 30 s, and swaps the standby when a spare in an unused zone has its state on disk. That search runs beside the
ordinary one, so it cannot delay the replacement of a lost standby.

A range of keys for each zone would find any zone at once. It was rejected because it needs a third key per worker, which
nodes of 0.3.0 would neither write nor delete.

**Cost.** While a dead worker of an unused zone is registered, a creation or a planned replacement takes up to 50 ms
longer. The return of a zone seeds one standby for each match that lacks it. In a fleet with one or two zones, each worker
reads a page of 256 records at intervals that grow to 5 minutes.

**Tests.** `FleetPlacementTest.DistantZoneIsPreferredToANearWorker`, `NewMatchesUseASmallZone` and
`MatchesMoveAStandbyToAZoneThatReturns`.

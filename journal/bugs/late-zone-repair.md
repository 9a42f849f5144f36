# Replicas shared a zone for 30 s after another had returned

**Found by** a model-run review, as a known issue without a test.

**Symptom.** After a long outage of a zone, its return changed nothing for up to 30 s.

**Cause.** The search for an unused zone backed off to the interval that the largest fleet needs. It also used only the cached
sample of workers, which listed the zone's earlier processes.

**Fix.** The longest interval is 10 ms per worker of the cluster, from 1 to 15 s. A search that finds a restarted worker takes a
new sample.

| Simulated workers | Four matches use a zone that was killed, after | A zone that was drained, after |
| --- | --- | --- |
| 6 | 1.0 and 1.6 s | 8.3 and 4.4 s |
| 60 | 1.1 and 0.8 s | 13 and 16 s |
| 300 | 4.2 and 4.7 s | 22 and 27 s |

The two figures are single runs with outages of 60 and 170 s.

**What remains.** A drained zone has no registration to probe, so only a later sample shows it. Frequent samples would load etcd
forever in every cluster with fewer than three zones. A fixed interval of 1 s was tried and dropped, because it would move
all matches of a large fleet at once.

**Tests.** `ZoneReturnTest`, and `ZoneReturnKnownIssueTest` for what remains.

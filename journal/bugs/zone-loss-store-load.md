# Two fixes slowed the failovers of a lost zone

**Found by** `FleetModelTest` in the sanitizer builds, whose fleet is half as large as in the optimized build.

**Cause.** Two new kinds of read competed with the takeovers at a slow etcd. A late periodic read of revisions was repeated
with a higher priority. And every primary with a lost standby and a spare polled etcd, so that it could propose the spare
at once.

**Fix.** The repeat is gone. Only a primary that has lost all its standbys polls ahead.

| `fleet.toml` simulated with 40 nodes, 100 matches and `etcd_request_rate = 77` | Median of the longest gap | Seeds with a late resume or a low rate |
| --- | --- | --- |
| 0.3.0, seeds 71 to 118 | 1,255 ms | 6 of 48 |
| Both reads, seeds 71 to 86 | 2,009 ms | 13 of 16 |
| The repeat at a lower priority, seeds 71 to 86 | 1,958 ms | 12 of 16 |
| The repeat after 2 s, seeds 71 to 118 | 1,956 ms | 35 of 48 |
| Without the repeat, seeds 71 to 118 | 1,499 ms | 12 of 48 |
| Without either, seeds 71 to 118 | 1,247 ms | 4 of 48 |

A lower priority does not help, because a worker with one request sends it at once.

Without the repeat, `AbortTest.EventsThatPartitionedReplicasDeliveredAreInTheResult` failed. After a partition, a
standby's read for listing its new copy waited behind a background request that the partition had lost, and the repeat's
answer had happened to release it. That read now has the priority of the write that follows it.

**Open.** The remaining seeds miss 2 s, as in 0.3.0, so `FleetModelTest` passes by its seed.

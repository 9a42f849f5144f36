# Late replication took clients of an unloaded worker below 20 snapshots per second

**Found by** the sweep's check of the snapshot rate, in seeds 304009 (`open-faults/sweep_304009.toml`) and 310417.

**How it showed.** A client was sent 17 or 12 snapshots in a second for which `SendPolicy` had planned more than 20. Each match had a
downlink cap and one standby, which was new and behind a slow link with 7% or 13% loss.

**Cause.** Of ticks that are replicated together, `UpdateQueue` sends only the newest snapshot, and it holds at most 12 ticks. `SendPolicy`
counts the others as sent. [The fix for low rate limits](superseded-snapshots.md) does not apply at 30 snapshots per second or more.

**Fix.** A superseded snapshot of the last 200 ms is sent if the next one is more than 50 ms after the last that was sent. It
arrives together with a newer one, so it makes no view fresher. It is therefore skipped if it could not leave in one burst, since its
remaining shards would block the newer snapshot.

**Rejected, not built.** Counting the snapshots of the last second would send none for most of a second, and then twelve at once.

**Test.** `SnapshotPacingTest.LateReplicationKeepsTheMinimumRateAtEveryRateLimit`.

# Late replication can take clients of an unloaded worker below 20 snapshots per second

This bug is open. **Found by** the sweep's check of the snapshot rate, in seeds 304009 (`open-faults/sweep_304009.toml`) and 310417.

**How it showed.** A client was sent 17 or 12 snapshots in a second for which `SendPolicy` had planned more than 20. Each match had a
downlink cap and one standby, which was new and behind a slow link with 7% or 13% loss.

**Cause.** Of ticks that are replicated together, `UpdateQueue` sends only the newest snapshot, and it holds at most 12 ticks. `SendPolicy`
counts the others as sent. [The fix for low rate limits](bug-superseded-snapshots.md) does not apply at 30 snapshots per second or more.

**Possible fix, not built.** Sending the superseded snapshots at any rate would raise the count. But they arrive together with a newer one,
so they would use up the cap without making any view fresher.

**Test.** `SnapshotPacingKnownIssueTest.LateReplicationKeepsTheMinimumRateWithoutARateLimit`.

# Late replication took clients below 20 snapshots per second

**Found by** an independent, model-run review of [a sweep seed that passed by chance](missed-restore.md#tests-that-passed-by-their-seeds).

**How it showed.** A worker was at its minimum rate, and its match had one standby, behind a link with a 9 ms round trip and 6%
loss. All its clients got fewer than 20 snapshots in most seconds, and as few as 14. No fault was needed: with two matches that
spectators filled, 18 of 20 simulated seeds failed, also with 0.3.0. None failed with two standbys.

**Cause.** A snapshot waits until its tick is replicated. If several ticks were replicated together, `UpdateQueue` sent each client
only the newest snapshot. `SendPolicy` had counted all of them as sent, so it did not make up for the others. There was an exception for a tick
rate of 20, but none for a rate limit of 20 or a tick rate just above it.

**Fix.** If the rate limit or the tick rate is below 30, the superseded snapshots of the last 200 ms are sent too.

**Cost.** Up to five more snapshots per client after a late replication. They were already encoded.

**Tests.** `SnapshotPacingTest.TicksThatAreReplicatedTogetherKeepTheMinimumRate` counts 15 and 17 snapshots without the fix.
`CreationBurstTest.LossOnTheLinkToTheOnlyStandbyKeepsTheMinimumRate` fails with 19 of its 20 seeds without it.

Real: two nodes, 21 ticks per second, and a standby that was paused for 70 ms in every 170 ms. The mean rate was 18.5 snapshots
per second without the fix and 20.9 with it, in one run each.

**What remains.** A full worker's clients can still get 19 snapshots in two consecutive seconds, in 1 of 100 seeds of the first
scenario. That run had no other miss in 30 s. The cause was not determined
(`OverloadKnownIssueTest.FullWorkerKeepsTheMinimumRateWithSevereLossToItsOnlyStandby`). Most later misses came from
[the clients' polling delay](polling-delay-at-low-rate.md).

**A second cause.** The test's scenario still gave 18 snapshots in one second with 16 of 800 seeds. The worker encodes 15 snapshots in 42 of
every 50 ms. A lost frame was repeated only after that encode, and its acknowledgement arrived during the next, so two snapshots
were 100 ms late. A loaded primary with one standby and a lossy link now repeats each frame before the encode: 1 of 300 seeds fails.
Two attempts failed first. Deferring the encode by a tick while a release was overdue gave 23 of 400. A copy that was sent with the
frame shared its datagram, and gave 3 of 200. All are simulated.

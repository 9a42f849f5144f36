# With over 64 snapshots in flight, chained snapshots were undecodable

**Found by** an independent, model-run test of the codec, on real processes: at 128 ticks/s and a round trip of 1,100 ms, each of 12 clients
counted 7 to 233 undecodable snapshots in 25 s. The views stayed exact.

**Cause.** A full `SnapshotChain` ignored new snapshots, so its 64th entry stayed the baseline until the client had evicted it.

**Fix.** The chain holds 256 entries, and restarts when it is full. Simulated, in 25 s on a lossless link with that round trip, a client
decodes 2,839 views instead of 2,160, and no snapshot is undecodable instead of 679.

**Tests.** `SnapshotChainTest.LastEntryOfALongChainIsTheNewestSnapshot`, `SnapshotPacingTest.RoundTripOfOver128TicksLeavesEverySnapshotDecodable`.

# A full snapshot that took over 128 ticks was followed by full snapshots without end

**Found by** an independent, model-run test of the connectors, on real processes: 12,000 unchanging objects at 128 ticks/s gave
0.7 views per second on 1 Mbit/s, although their changes need 52 kbit/s.

**Cause.** When the last shard of a snapshot had left, its tick was no longer in the history, so no delta could follow it.

**Fix.** `SnapshotBacklog` holds deltas that are encoded during the transfer. [Baselines](../baselines.md) has the design.

**Cost.** Memory of at most one full snapshot for a session in such a transfer.

**Tests.** `LongTransferTest.*`, `LargeWorldTest.ClientGetsDeltasAfterAFullSnapshotThatTakesOver128Ticks`.

# After a failover, a client rejected valid deltas and needed a full snapshot

**Found by** an independent, model-run test of the connectors, on real processes: in 7 to 16 of 72 failovers of a client at
128 ticks/s, 200 ms and 10% loss, with gaps of up to 0.9 s.

**Cause.** A standalone snapshot with chained successors starts a log of chunks, which continues from the view of its last tick.
The client evicted that view if it had not acknowledged it, although it had acknowledged an earlier tick of the log. A 17th log
also overwrote the 16th, and a full store evicted acknowledged views.

**Fix.** `ViewStore` retains every view that [the rule](../baselines.md) allows as a baseline, and the last view of every log that
has one. It exceeds its capacity if it must. A log is removed only when its last tick is older than any baseline can be.

**Tests.** `CodecBaselineTest.EveryAcknowledgedViewOfARunOfStandaloneSnapshotsStaysUsable`,
`LargeWorldTest.ClientWithALowFrameRateDecodesEveryDeltaAfterAFailover`.

# Behind a proxy, a slow link queued seconds of stale snapshots

**Found by** an independent, model-run test on real processes: behind nginx, a link that dropped to 200 kbit/s had a view lag of over 6 s.

**Cause.** The gateway drops datagrams when its own socket has a queue, and a proxy keeps that socket empty. The worker saw the delay, but the
minimum snapshot rate, and the rules for a link that stalls, both send more than the budget. On UDP the link's queue drops that excess.

**Fix.** A relayed client gets no snapshot and no shard while the bytes without a report exceed its rate times the round trip plus 200 ms.
In the same case, the largest lag was 0.9 to 1.1 s in three runs. Without the limit it was 4.8 and 4.9 s, with a margin of 100 ms 0.8 s twice, and
with 300 ms 1.1 and 1.6 s.

**Cost.** None was measured: `scenarios/udp_blocked.toml` has the same simulated lag with 3 seeds.

**Open.** A worker that is bound to one IPv6 address does not recognize the relay's address.

**Test.** `SnapshotPacingTest.RelayedLinkThatBecomesSlowBuildsNoQueueOfStaleSnapshots`.

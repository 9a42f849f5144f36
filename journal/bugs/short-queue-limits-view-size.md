# A short queue disconnected playing clients with `view_too_large`

**Found by** an independent, model-run test of the codec, on real processes: a view of 770 kB on a link of 2 Mbit/s with a 20 ms queue
and 10% loss ended 5 of 6 sessions.

**Cause.** A link whose queue holds about one datagram gets datagrams of 768 bytes, and a snapshot has at most 1,024 data shards. So
a temporary state of the link lowered the limit of a view from over 1.2 MB to 759 kB.

`PathMtu` can also take an overflowing queue for a black hole, with the same effect (1 of 16 sessions).

**Fix.** Such a snapshot is split at the path's MTU, or at the largest size that probes have not ruled out for 5 s. In the same case,
0 of 16 sessions end.

**Limit.** In a simulation with queues of 10 to 40 ms, the probes failed for that long in 3 of 108 sessions with such a view. The
[limit no longer depends on the datagram size](large-view-on-short-queue.md), which has replaced this fix.

**Tests.** `WideWorldTest.ViewThatExceedsTheShardLimitOfSmallDatagramsDoesNotEndTheSession`,
`WideWorldTest.OverflowThatLooksLikeABlackHoleDoesNotEndTheSession`.

# A short queue disconnected playing clients with `view_too_large`

**Found by** an independent, model-run test of the codec, on real processes: a view of 770 kB on a link of 2 Mbit/s with a 20 ms queue
and 10% loss ended 5 of 6 sessions.

**Cause.** A link whose queue holds about one datagram gets datagrams of 768 bytes, and a snapshot has at most 1,024 data shards. So
a temporary state of the link lowered the limit of a view from over 1.2 MB to 759 kB.

**Fix.** Such a snapshot is split at the path's MTU. In the same case, 0 of 6 sessions end.

**Limit.** In a simulation, such a view still ended the session behind a queue of at most 1,250 bytes, and once of 2,500 bytes.
With a queue of up to 5 kB, it often did not arrive within 30 s.

**Test.** `LargeWorldTest.ViewThatExceedsTheShardLimitOfSmallDatagramsDoesNotEndTheSession`.

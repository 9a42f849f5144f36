# The backlog of a long first transfer was discarded, so the view froze until a second full snapshot

**Found by** an independent, model-run test of the codec, on real processes: with 16,000 objects on a lossless link of 500 kbit/s,
9 to 12 of 12 clients got one view, and then none for 4.3 to 5.9 s.

**Causes.** Each let the newest tick of the transfer leave the history, after which no `SnapshotBacklog` can start.

- When the datagram size fell before the first acknowledgement, `SendPolicy` assumed that the first view was lost and dropped the
  backlog. Queue overflow and reordering lower that size too, and the transfer continues.
- No delta was planned while the link seemed down, which it does behind a queue of several seconds.

**Fix.** The backlog stays until a report shows that the transfer has failed. Its deltas are encoded, but not sent, while the link
is down. In the same case, the longest gap of 12 clients is 1.7 s, and 0.3 s with a queue of 5 s.

**Tests.** `LargeWorldTest.BacklogSurvivesADecreaseOfTheDatagramSize`, `LargeWorldTest.BacklogContinuesWhileALongQueueMakesTheLinkSeemDown`.

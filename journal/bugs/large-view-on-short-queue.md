# Every transfer of a large view fails on a lossless link with a short queue (partly open)

**Found by** an independent, model-run test of the codec, on real processes: at 1 Mbit/s with a queue of 20 ms, 28 of 40 clients had no view
of 260 to 510 kB after 45 s.

**Causes.**

- Such a queue gets datagrams of 768 bytes. That gives up to 1.9 times as many data shards, but parity is limited to 128 shards.
- Open: the budget's rate stays at up to three times the link's, so a transfer loses more than its parity repairs.

**Fix.** Only a snapshot of at most 128 small shards gets small datagrams. Real processes, clients without a view of 510 kB after 40 to 45 s:

| Variant | Clients |
| --- | --- |
| Small datagrams for all snapshots | 27 of 30 |
| The fix | 54 of 110 (2 of 20 at 260 kB) |
| Large snapshots alternate between the sizes | 18 of 20 |
| The fix, and always 128 parity shards | 13 of 30 |
| No small datagrams | 16 of 30 |
| 01372b1c, before small datagrams and other changes | 7 of 30 |

**Tests.** `WideWorldTest.SnapshotOfSeveralBlocksKeepsItsFullDatagramsOnAShortQueue`; `ShortQueueKnownIssueTest` for the open part.

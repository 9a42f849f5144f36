# Every transfer of a large view fails on a lossless link with a short queue (partly open)

**Found by** an independent, model-run test of the codec, on real processes: at 1 Mbit/s with a queue of 20 ms, 28 of 40 clients had no view
of 260 to 510 kB after 45 s.

**Causes.**

- Such a queue gets datagrams of 768 bytes. That gives up to 1.9 times as many data shards, but parity is limited to 128 shards.
- A burst of one shard gives no burst rate, and the budget then fell only above 40% of reported shard loss. The reports stayed near 20%
  while the rate grew to three times the link's.

**Fix.** Only a snapshot of at most 128 small shards gets small datagrams. A budget that is used up falls above 15% of shard loss, if less
than 75% of its bytes arrive. Real processes on a loaded host, clients without a view of 510 kB after 40 to 45 s:

| Variant | Clients |
| --- | --- |
| 01372b1c, before small datagrams | 12 of 60 |
| Small datagrams for all snapshots | 27 of 30 |
| Small datagrams up to 128 shards | 77 of 190 |
| The same, and always 128 parity shards | 13 of 30 |
| Large snapshots alternate between the sizes | 18 of 20 |
| No small datagrams | 16 of 30 |
| **Both parts of the fix** | **6 of 80** |

**Open.** Those 6 clients, and in a simulation a view of 475 kB behind a queue of 10 ms at 2 Mbit/s.

**Tests.** `WideWorldTest.SnapshotOfSeveralBlocksKeepsItsFullDatagramsOnAShortQueue`,
`SendBudgetTest.ModerateShardLossWithoutABurstRateLowersOnlyARateThatIsUsedUp`; `ShortQueueKnownIssueTest` for the open part.

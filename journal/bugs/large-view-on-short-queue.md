# Every transfer of a large view fails on a lossless link with a short queue

**Found by** an independent, model-run test of the codec, on real processes: at 1 Mbit/s with a queue of 20 ms, 28 of 40 clients had no view
of 260 to 510 kB after 45 s.

**Causes.**

- Such a queue gets datagrams of 768 bytes. That gives up to 1.9 times as many data shards, but parity is limited to 128 shards.
- A burst of one shard gives no burst rate, and the budget then fell only above 40% of reported shard loss. The reports stayed near 20%
  while the rate grew to three times the link's.

**First fix.** Only a snapshot of at most 128 small shards gets small datagrams. A budget that is used up falls above 15% of shard loss, if less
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

**Remaining causes.** Those 6 clients, and in a simulation a view of 475 kB behind a queue of 10 ms at 2 Mbit/s.

- A transfer that lost more than its 128 parity shards was discarded, and the next one failed in the same way.
- The client reported no later shard, and their loss only after the payload. So the budget ran without feedback, and `PathMtu` took the
  unreported shards for a black hole. The same gap let a client at 5 frames per second lower its own rate, because the few reported
  datagrams had waited for a frame: another independent, model-run test saw no view for 6 to 13 s on loopback.
- A view had to fit 1,024 shards, so a small datagram size ended the session.

**Second fix.** After 400 ms the first shard of each burst is reported, and the loss after every 32 shards. After 800 ms a transfer on a link
with shard loss continues with parity, now 128 shards per block, until the report says that it is complete. A payload of 1.5 MB fits the
smallest datagrams, which removes the first fix's rule on sizes. A fast link whose queue holds a fraction of a tick gets a lower rate.

Simulated time to the first view in s, as the median and the maximum of 6 seeds with round trips of 20 to 180 ms. The runs ended at 60 s:

| View | Link | Before | After |
| --- | --- | --- | --- |
| 470 kB | 2 Mbit/s, queue of 10 ms | None arrived | 3.7, 4.1 |
| 520 kB | 1 Mbit/s, 20 ms | 10.3, over 60 | 5.7, 6.0 |
| 520 kB | 1 Mbit/s, 10 ms | 55.6, over 60 | 9.8, 11.8 |
| 780 kB | 2 Mbit/s, 20 ms, 10% loss | Over 60 | 4.4, 4.6 |
| 780 kB | 10 Mbit/s, 2 ms (8 seeds after) | None arrived | 7.0, 8.0 |
| 520 kB | 3 Mbit/s, 100 ms, 10% loss | 3.7, 6.1 | 2.0, 2.2 |
| 520 kB | 10 Mbit/s, 100 ms | 1.4, 1.7 | 1.2, 1.5 |

On real processes, the clients at 5 to 7 frames per second had gaps of 0.7 to 2.8 s in two runs, against 0.4 s at 60 frames per second.

**What failed.**

- Ending the transfer at the acknowledgement of its tick. A client with few retained views does not acknowledge every view, so a level load took twice as long.
- Lowering the rate at any shard loss above 40%. The loss of a join's first burst then doubled the tail of the view lag at 300 kbit/s.
- Extending after 250 ms. It lowered the seeds within the bound of a [marginal link](marginal-link.md) from 22 to 16 of 40.

**Cost.** A packet type, and one bit of the link report. An extended transfer sends a round trip of shards too many, and delays the next delta by that.
A client that falsely reports loss can double a large snapshot's bytes, and the worker computes that parity. Shards still leave only at ticks, so a queue of
one datagram passes one per tick.

**Tests.** In `WideWorldTest`: `LargeViewArrivesThroughAShortQueue`, `LargeViewArrivesThroughAQueueThatHoldsAnEighthOfATick`,
`TransferThatLosesMoreThanItsParityContinuesUntilItIsComplete` and `LargeViewArrivesOnAPathWithASmallMtu`.
`SendBudgetTest.ModerateShardLossWithoutABurstRateLowersOnlyARateThatIsUsedUp`.

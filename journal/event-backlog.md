# A backlog of events

Figures are simulated unless marked real. Lags are p50 / p99 / maximum, in ms. Links have round trips of 40 to
200 ms and 10% outage loss unless stated. "Released" is 4486df6.

## The problem

[The promise check](promise-check.md) lost a client during event storms with repeated kills of the primary.
`scenarios/event_backlog.toml` failed on 6 of 6 seeds, although its events need only about 70% of the 600 kbit/s link.
And a burst of 2 MB took several times as long as the link needs.

## Causes

A log of each session's decisions per tick showed five:

| Cause | Evidence |
| --- | --- |
| Repeat rounds went over the whole backlog, and returned to a missing block only after 256 others. | One client's acknowledgement stood still for 1.5 s on a full link. Without any kill, event lag grew to 25 s. |
| Events ignored the budget's credit, and at least one datagram left per tick. At 600 kbit/s that is the whole link, so no snapshot had credit. | 0.5 s without a snapshot after a failover; 11 s at 150 kbit/s or at 128 ticks/s |
| The replica list left only with a snapshot or a probe, and event datagrams postponed the probe. | The list was due in every tick of those gaps. |
| At the end of a match, the primary and both standbys sent the backlog at once, and gave up after 10 s. | Of 8 clients that were 10,000 to 21,000 events behind, 6 got under 5,000 of them, and 7 never saw the end. |
| The client dropped held blocks that did not fit its queue of 8,192 events when a gap closed. | Read from the code |

Two guesses were wrong. The client did follow a primary that sent only events, and got its input acknowledgements
from them (at most 0.7 s apart). And a new primary did start from the hinted acknowledgement.

## The design

The small case is unchanged: a *tail* that rides with each tick. It stores nothing per event, so a usual session
touches no further memory. A larger tail is cut into *blocks*. The client names the ranges of sequences that it holds,
and the link report tells which packets should have arrived, so no timer is needed.
[The protocol](../docs/protocol.md#event-lane) has the rules.

Acknowledging packet numbers was rejected, because they mean nothing to the next primary. Each message replaces the last
one's ranges, so a client may drop a block that it has reported.

An event of the same type and size as the previous one now omits both: 17 instead of 21 bytes in a storm. So every row below
but the first also has 19% fewer bytes. The arena's own events alternate, and gain nothing measurable.

## Steps

Eight players unless stated. Each row adds to the kept rows above it; the means are over 3 to 6 seeds. The burst is 40 storms of
3,000 events in 0.8 s, for 16 players on 10 Mbit/s. Its last event cannot be less than 1.0 s late.

| Change | Storms at 600 kbit/s: event lag | View lag p99 | Burst: latest event | View lag p99 at 2% loss |
| --- | --- | --- | --- | --- |
| Released | 11,959 / 24,693 / 25,657 | 665 | 11,454 | 40 |
| Blocks, ranges, a share for snapshots, growth past the burst rate | 669 / 1,397 / 1,874 | 148 | 1,708 | 64 |
| Sustained loss lowers the rate; the unused rate stays near a measured capacity | 593 / 1,467 / 1,861 | 142 | 1,804 | 64 |
| A further 10 ms of queue is tolerated in a backlog (later replaced) | 584 / 1,431 / 1,881 | 138 | 1,641 | 83 |
| The client measures the burst rate from blocks too | 577 / 1,243 / 1,644 | 130 | 1,643 | 85 |
| Jump to the burst rate (not kept: that rate varies by 50%) | 573 / 1,258 / 1,779 | 130 | 1,535 | 96 |
| No tolerance, but half of the threshold no longer stops growth, which is at most 5% above the burst rate | 571 / 1,254 / 1,588 | 133 | 1,691 | 66 |
| Loss counts only if the burst rate is below the sending rate | 583 / 1,231 / 1,653 | 133 | 1,635 | |

The loss rule is for queues too short to show a delay. With 30 ms at 600 kbit/s, the first version sent 4,748 kbit/s in the
measured seconds, and the second 1,119. Its first form also fired on the two samples after a blackout of 4 s, left a rate
of 8 KB/s, and failed `stale_baselines`. Long samples no longer count, and one cut is limited to a quarter.

With 64 players in the large world, the latest event of the burst is 2.0 s late instead of 11.6 s. The slowest clients
lose one block twice at a round trip of 200 ms.

## Neighbouring workloads

Storms and kills as in `event_backlog.toml`. Cells are failed seeds, and the longest failover gap in ms.

| Variant | Released | Now |
| --- | --- | --- |
| 600 kbit/s | 6 of 6, 1,060 | 0, 333 |
| 300 kbit/s | 6 of 6, 9,737 | 0, 382 |
| 150 kbit/s, storms of 1,000 | 6 of 6, 11,160 | 0, 223 |
| A queue of 500 ms; of 30 ms | 6 of 6, 998; 6 of 6, 362 | 0, 251; 0, 189 |
| 128 ticks/s | 6 of 6, 11,187 | 0, 264 |
| 10 Mbit/s, a storm every 0.1 s | 6 of 6, 285 | 0, 236 |
| The AT&T trace | 0 of 6, 1,516 | 0, 1,135 |
| 64 players in the large world | 3 of 3, 11,172 | 0, 598 |

Nine other faults (pauses, four partitions, drains, blackouts, new addresses, restarts) at three link rates passed on 8 seeds each.
On real processes, `event_backlog.toml` passed with a longest gap of 458 ms. The promise check's storm run passed four times,
with gaps of at most 435 ms, and events at most 1.2 s after their view.

## What it costs

- A full link has a queue. During the burst, view lag p99 is 66 ms instead of 40 ms at 2% loss. With outages it is 75 instead of 77 ms.
- On a thin link, blocks in flight are repeated only with spare budget. With storms of 200 at 1,200 kbit/s, event lag p99 rose from 128
  to 165 ms, and view lag p99 fell from 173 to 136 ms. On the default link, `event_storm` has 67 instead of 66 ms.
- The first storm on a thin link whose snapshots have one shard still meets an unmeasured rate of up to 6 Mbit/s, and view lag reaches
  300 ms once. A slow start would cost each large storm on a good link a round trip, and was not built.
- A client can hold 1.2 MB of blocks.

The sender's randomized test found a stale index after a hint from an old primary, but only under the sanitizers.

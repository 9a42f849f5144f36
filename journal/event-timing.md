# One rule for when events leave

## The problem

An event may leave once it is saved, a little after its tick is replicated. Four mechanisms timed it
([event-lane.md](event-lane.md)): snapshots waited 1.5 ms for the save, a later save took a datagram of its own, such an event was
repeated 58 ms after its tick, and a busy worker did none of that. A standby on another machine usually misses 1.5 ms, so an event
then cost two datagrams per client, and on real machines the packet rate is the first limit.

## The options

Simulated: `peak` with two matches and an MTU of 1,500, and `slow_disk` on all nodes. Cells are event lag p99 in ms (the bound is 68),
and datagrams per client and second.

| Policy | Quick disk | fsync + 2 ms | + 3 ms | + 5 ms | + 9 ms |
| --- | --- | --- | --- | --- | --- |
| 44952ff: 1.5 ms, else alone and once more | 64.0 | 63.3 | 64.2 | 65.7 | 69.3 |
| No wait: always alone | 64.4, 103 | 65.7, 103 | 66.1, 103 | 70.4, 103 | 74.6, 103 |
| 1.5 ms, else alone | 64.4, 86 | 65.4, 103 | 65.6, 103 | 70.6, 103 | 74.9, 103 |
| **4 ms, else alone** | 64.4, 86 | 66.5, 86 | 69.3, 86 | 71.3, 103 | 75.6, 103 |
| 6 ms, else alone | 64.4, 86 | 66.5, 86 | 69.3, 86 | 71.5, 87 | 75.1, 103 |
| 4 ms, else with the next tick | 64.4, 86 | 66.5, 86 | 69.3, 86 | 81.4, 86 | 81.2, 86 |

The first row has no datagram rate in its report. By its bytes (701 against 664 kbit/s at 2 ms) it sent about 34 more per second.

The rule is now: **an event leaves when it is saved, and its tick's snapshots wait up to 4 ms for that.** A busy worker neither
waits nor sends between ticks. The late repeat was removed in fcff285.

- **The wait costs view lag** in the 28% of ticks that have events: p50 rises from 16.7 to 17.4 ms at 2 ms, and to 17.7 at 3 ms. At 6 ms it
  would be 18.2, and p99.9 about 1.5 ms higher, which is why the limit is 4. The wait still stops while most saves miss it.
- **The bound of 68 ms now needs a save within about 3 ms.** On this link, 1% of events are lost unless their transmissions span 48 ms. The fourth
  leaves 50 ms after the tick, so a first one that is over 2.5 ms late needs a fifth, in a datagram of its own. No schedule without
  one was found: delaying the fourth tick too moves p99 by the same amount (calculated). A slow disk therefore costs 5 to 6 ms at p99, and saves half of the extra datagrams.
- Sending late events with the next tick costs 10 ms more, and saves datagrams only on workers that have time for them.

## Repeats

An event is repeated until it is acknowledged, about ten times. Two of three ticks now leave out those older than 100 ms, and all repeats if
they alone would push the snapshot into a second datagram.

| Change, simulated on `peak` with an MTU of 1,500 | kbit/s | Datagrams/s | Event lag p99, ms |
| --- | --- | --- | --- |
| Old events in every third tick, with the shorter shard header (two matches) | 665 to 656 | 86.2 to 85.8 | 64.4 to 64.5 |
| No repeats that split a snapshot (eight matches) | 649 to 648 | 84.9 to 83.9 | 64.8 to 65.3 |

Long bursts pay for it: with 10% Gilbert loss, event lag p99 rose from 111 to 116 ms at a 120 ms round trip, and from 115 to 129 ms at 200 ms.

## On real processes

`peak` with an MTU of 1,500, on one machine with 32 cores. "Before" is 1a54c7b, which has path MTU discovery. The idle rows are
alternating runs with seeds 21, 22 and 23, and the busy rows one run each at a load average of 36.

| Machine | Build | Datagrams/s (limit 85) | Event lag p50, ms | p99 (limit 68) | View lag p99.9 (limit 100) | kbit/s |
| --- | --- | --- | --- | --- | --- | --- |
| Idle | Before | 85.4 / 85.6 / 86.7 | 11.5 / 11.5 / 11.3 | 65.5 / 65.1 / 64.9 | 97.6 / 97.5 / 98.1 | 657 / 662 / 674 |
| Idle | 3f5e099 | 83.8 / 83.9 / 84.6 | 11.6 / 11.4 / 11.4 | 66.1 / 65.8 / 66.3 | 96.9 / 96.5 / 96.7 | 649 / 652 / 664 |
| Busy | Before | 104.5 | 14.6 | 67.3 | 98.5 | 676 |
| Busy | After | 84.3 | 13.4 | **68.6** | 99.0 | 650 |

So where saves take about 3 ms, the rule saves a fifth of the datagrams and misses the bound on event lag by 0.6 ms. It was not measured across machines.

## Repeats with the chunk stream

The chunk stream's snapshots are often just below one datagram, so the rule against splitting omitted many more repeats. It now applies only to
highly loaded workers. Simulated `peak`: event lag fell from 70.3 to 64.4 ms at p99, and from 106.9 to 90.5 at p99.9. Datagrams rose from 79.8 to 81.7
per second, and view lag at p99.9 from 98.1 to 98.4 ms.

# The send budget: no spiral, and no reaction to random loss

All figures are simulated unless marked real. View lag is p50 / p99 in ms.

## The problem

A delta grows with the age of its baseline. If a link queues, acknowledgements come later, baselines age,
deltas grow and the queue grows. To see it, the budget, the backoff and the pacing were switched off, and
`scenario sim` ran `stale_baselines` (half of the clients on 1,200 kbit/s with a 500 ms queue):

| Sender | Thin link: view lag | kbit/s sent | Full snapshots | LTE trace: view lag |
| --- | --- | --- | --- | --- |
| Every tick; full snapshot past a baseline age of 32 | 3,780 / 24,879 | 9,171 | 121,437 | |
| Every tick; full snapshot only when the baseline has expired | 2,412 / 20,816 | 8,098 | 67,818 | 24 / 5,343 |
| With the budget | | | | 22 / 1,289 |
| With the budget and the stall rules below | 39 / 126 | 956 | 166 | 26 / 844 |
| Ideal sender | 15 / 71 | | | 19 / 631 |

Without the budget, the thin link is sent seven times what it carries, and few snapshots arrive whole. The
fast link of the same scenario has 18 / 74 in every row, so the budget costs a good link nothing.

Loss cannot be the signal: the default link loses 10% with no congestion. The signal is one-way delay,
from the client's arrival times, so that a congested uplink does not count.

## What was tried

The test case was a game whose deltas grow in proportion to the baseline's age, on a link with 70% of its
demand at a 100 ms round trip. That link carries about 16 snapshots per second.

| Design | Snapshots/s | Median view age | What went wrong |
| --- | --- | --- | --- |
| Delay of the newest datagram; cut to a share of the delivery rate at each congested sample | 2 | 882 ms | A snapshot's last shard waits for the others, so an idle link looked congested. Each cut lowered the next delivery rate |
| Allow for a snapshot's transmission time in the threshold | 10 | 394 ms | The threshold grew with the snapshot, and hid a real queue |
| Report first shards only | 11 | 173 ms | Probing overshot by half before the first report |
| Also stop fast growth at the arrival rate of a snapshot's shards | 1 | 347 ms | The estimate was within 2%, but reports of one queue arrive for a round trip and each cut the rate again |
| **Model the queue**: keep the rate at the capacity, and pause until the modelled queue is empty | 16 | | |

The last design replays the datagrams in flight through a queue of the measured rate and delay. A late
report then changes nothing that is already accounted for.

Later faults, each now a test in `tests/sessions/snapshot_pacing_test.cpp` or `input_lane_test.cpp`:

- A step of the round trip from 40 to 200 ms looked like a permanent queue (8 snapshots/s). A delay that
  stays level while the sending rate falls by 30% now becomes the base delay.
- A base delay that rose by 0.8% to follow clock drift also absorbed a standing queue (view age 341 ms
  after 40 s). It now rises that fast only while the budget is not the limit.
- A full snapshot in one burst of 24 datagrams never passed a 50 ms queue, so the client never joined.
  Bursts now fill at most 45 ms of the modelled queue.
- At 240 kbit/s, each recovery snapshot left before the previous one was acknowledged, and used a baseline
  two snapshots old (view age 3.2 s). Recovery now takes at most half of the link's time.

## Silence

Without reports, the server cannot tell a lost uplink from a lost or stalled downlink. Stopping at once
would add a round trip to each outage of the default link, which has about four per second. So it keeps the
full rate for 200 ms, then backs off, and sends only probes after 1 s. With Gilbert loss, p99.9 stays
within 10 ms of the floor ([latency](../docs/latency.md)).

## Links that stall: a miss

[cellular-links.md](cellular-links.md) replaced these rules, and meets the target.

An LTE link holds datagrams during a stall, so all that is sent into it must pass before a fresh view can.
A link counts as one that stalls for 10 s after a delay step of 75 ms that soon falls again, that its own
bytes do not explain, and during which the client kept reporting. It then gets 30 snapshots per second, and
one per 300 ms once reports are 25 ms overdue.

The target for the recorded AT&T trace was p99 view lag within 150 ms of the floor. Variants, with 24
players over the whole 120 s trace (runs of similar settings differ by about 15 ms):

| Variant | p99 above the floor | Seconds below 20 snapshots, of 2,880 |
| --- | --- | --- |
| 30/s, one per 300 ms in a stall | 154 to 162 | 0 to 2 |
| One per 200 ms, growing with the silence | 168 | 3 |
| One per 400 ms | 202 | 1 |
| 60/s outside stalls | 217 | 2 |
| 20/s outside stalls | 223 | 1 |
| No minimum rate once a stall is 100 ms old | 157 | 48 |

With 64 players, whose snapshots are larger, the scenario measures **about 210 ms, against 657 ms without
these rules, and misses the target** (205 ms in a real run). It also had 3 to 10 of its 3,840 client-seconds
below 20 snapshots: the capacity falls to 200 kbit/s for half a second, the queue reaches 600 ms, and the
server waits for it although the second's mean capacity would have sufficed. [Short drops in capacity](#short-drops-in-capacity)
has the fix and the current figures.

The trace's three long stalls alone keep an ideal sender above the target's threshold for half of the
1% that p99 allows. Reacting to two late reports without waiting for a sample gained 3 to 18 ms, and was not
kept, because it also fires on thin links. Deltas against the last snapshot *sent* during a stall should
gain about 45 ms (extrapolated from the queued bytes), but one loss would make the rest of the chain useless,
and it breaks the rule that only an acknowledged view is a baseline.

## The minimum of 20 per second

Forcing one snapshot per 50 ms slot did not hold the minimum: a slot that a late tick or a backoff skipped
was never made up. The pacer now keeps a bit per tick of the last second, and sends whenever fewer than 20 are
set, unless the link is interrupted or too slow.

## Short drops in capacity

A log of the pacer's decision in each tick showed two causes of the LTE trace's seconds below 20 snapshots.
After the wait for the queue, the baseline was stale, and the unsent shards of the large recovery snapshot
blocked the next ones for up to 28 ticks. The budget's rate had also fallen, so the link counted as too slow
for the minimum. Now a snapshot that the minimum requires first flushes the unsent shards, and a link is too slow
only if its mean rate over about 2.4 s is too low as well.

All rows are from 128 clients for 30 s with seed 25. The target for the last column is 150 ms.

| Variant | Seconds below 20, of 3,840 | p99 above the floor, ms |
| --- | --- | --- |
| Before | 8 | 222 |
| A link that stalls never counts as too slow | 7 | 229 |
| The same, with 20/s outside stalls | 8 | 270 |
| The same, with one per 600 ms in a stall instead | 8 | 250 |
| No link counts as too slow | 4 | 240 |
| Reports also count later shards, so that a slow link does not count as interrupted | 6 | 234 |
| Flush the unsent shards | 5 | 235 |
| Flush, and no link counts as too slow | 0 | 287 |
| Flush, and compare the long-term rate with the size of normal deltas | 0 | 265 |
| The same, with at least one snapshot per 100 ms | 0 | 264 |
| **Flush, and compare the long-term rate with the size of the snapshots being sent** | 0 | 234 |
| The same, and stop when reports are 8 ms overdue instead of 25 ms | 0 | 231 |
| The same, and no parity on a link that stalls instead | 0 | 231 |

With seeds 26 to 28, the chosen variant has no second below 20, and is 213, 202 and 227 ms above the floor.
On seed 25, the minimum costs 12 ms at p99, and raises the maximum view lag from 2.6 to 3.5 s. The last two rows gain
less than the difference between seeds, and were not kept. **No variant meets the target for view lag.**

## Parity

The client reports the loss among shards of snapshots of which something arrived, which leaves out outages.

| Scenario | Parity | View lag p99.9 | kbit/s |
| --- | --- | --- | --- |
| `full_world` (10% independent loss) | never | 94.7 | 1,183 |
| | adaptive | 51.6 | 1,627 |
| `peak`, 4 matches (10% outage loss) | one shard always | 95.5 | 907 |
| | adaptive | 97.6 | 669 |

Parity was first added when 5% of snapshots would be split. At 2% loss that gave two-datagram snapshots a
third datagram. The threshold is now 9%, which lowered the LTE scenario from 458 to 415 kbit/s at the same lag.

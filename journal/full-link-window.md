# The window code on a full link

All figures are simulated, for one match with round trips of 40 to 200 ms. View lag is p99 / p99.9 in ms. At 400 kbit/s, the p99.9 of one seed varies
by over 100 ms, mostly with the joins at the start, so the trials below were judged by p99.

## The problem

With the [chunk stream](chunk-stream-lag.md), view lag at 400 kbit/s was worse than with the old codec. A trace of single clients showed a spiral. Once the
link was full, each snapshot against the acknowledged view repeated all chunks since it: 1.5 to 2.5 kB, plus half as much parity. That took three to five ticks
to send, so it met more outages, and about a quarter were lost. Each loss made the chained snapshots after it useless, and the next window larger.

The state also sustained itself. A test link that could carry a depth of 8 in every tick got 39 snapshots per second.

## The design

A full link keeps the window code, with a depth of at most 85 ms. The size of a snapshot then does not depend on the baseline's age, and each one that arrives
helps, even if it cannot be decoded yet. Chained snapshots and parity are dropped there, because they are worth less per byte.

| Step, at 400 kbit/s with 10% outages | Seeds | View lag |
| --- | --- | --- |
| Before | 2 | 288 / 608 |
| The depth that the client asks for, counted in snapshots, times 0.6 | 1 | 277 / 611 |
| At most 5 chunks, also if the client asks for all | 3 | 186 / 453 |
| Each chunk in at least two snapshots. A respawn makes one of 2 to 3 kB, which takes eight small blocks to solve. | 3 | 166 / 382 |
| No larger repair in a snapshot that the minimum rate forces | 2 | 169 / 311 |
| The same with chained snapshots in between | 2 | 183 / 447 |

With everything below, eight seeds of 30 s give 151 / 261 (240 to 289), at 45 snapshots per second. The old codec's p99.9 was 381, and the chunk stream's 460.

**The wrong guess** was that the client's request should set the depth. It counts lost snapshots, large snapshots are lost more often, and so the request rose
until it asked for everything.

Four more changes came from the traces:

| Finding | Change | Gain |
| --- | --- | --- |
| The client had twice as many equations as unknown bytes, and could not solve 4 kB: its sparse rows filled up, and hit the work limit. | Elimination on bit sets, within each lane | Not measured alone. The later traces had no such case. |
| While the queue overflowed, the minimum rate forced a snapshot of 5 to 6 kB every one to three ticks, because the mean size lagged. | It uses the last size if the snapshot cannot be chained. | 300 kbit/s: p99 of 695, then 585 (2 seeds) |
| Snapshots of one datagram never showed that a link had become faster. | If datagrams arrive sooner than the capacity explains, every third tick's snapshot has two. | The pacing test's link is back at 59 snapshots/s after 1.5 s, in place of 55. |
| After an event storm under a cap, a surplus earlier in the second allowed a gap of 650 ms. A handover then left that second with 18 snapshots. | A gap of 150 ms forces a snapshot. | That seed of the sweep passes. |

## What failed

| Tried | Result |
| --- | --- |
| The same under a cap, with outages | At a cap of 400, p99.9 rose from 168 to 217, and at 256 from 372 to 516. A cap has no queue, so a large snapshot leaves at once. With 2% independent loss it fell from 114 to 74, so it is used there. |
| All chunks for the clients with the largest snapshots, by an estimate of their folded size | 400 kbit/s: p99 of 179 to 244, against 169 |
| One snapshot with all chunks when the client is stuck, in place of larger blocks | p99 of 234, against 186 |
| Folding until the baseline is 1.2 s overdue, in place of 0.4 s | 300 kbit/s: p99 of 1,604, against 695 |
| 90% or 85% of the capacity, in place of 95% | p99 of 210 and 228, against 187 |
| A lower threshold for a queue | Within the noise |
| Counting gaps between shards of over 40 ms on very slow links | 300 kbit/s: p99 of 477, against 585. But a queue of 30 ms went from 1,119 to 2,167. |

## Misses

- **A link that barely carries the changes** still has gaps of seconds after a sudden drop to that rate. It is then classified as stalling, and gets snapshots that are not
  folded, each of which takes up to 2 s.
- **After a takeover at 400 kbit/s**, one client of one of nine seeds still lacked a view 2 s after the fault (`scenarios/failover.toml`, four faults each). The new
  primary's tables are rough for about 1.5 s, so its chunks take 200 to 400 bytes per tick. That client's snapshots took 5 kB and ten ticks each, and four in a row were lost.
- **The recorded LTE link** stays about 110 ms above the ideal sender at p99, and the goal was 59 ms. Nothing new was built. In the
  [earlier model](cellular-links.md#causes), an oracle that knows the trace had 66 ms, and a sender that reacts a round trip late had 109 ms without any loss.
- **`crowded_failover`** is 12 ms above the ideal sender at p99.9, and the goal was 8 ms. The median is already 7.1 ms above it, of which a snapshot of 2.6 kB takes 5.3 ms
  on that link. So it needs fewer bytes, and the sender has little to gain.

# Thin links and short queues

All figures are simulated, for 64 players with round trips of 40 to 200 ms and 10% outage loss, as means of 2 to 4 seeds.
View lag is p99 in ms. "Released" is 4486df6.

## How the faults were found

Twenty variants of `peak` were run that nothing had been tuned for: each loss model, 0 to 10% loss, 30 ms of jitter, 20 to 128 ticks/s,
a thin uplink, and downlinks from 500 kbit/s. On fast links, view lag p99.9 was within 7 ms of the floor in all of them.
The thin ones had primary changes without any fault, and with a short queue a view lag of 743 ms. Separately, `failover` at
400 kbit/s missed the 2 s to resume on 4 of 24 seeds.

## Failovers and joins

| Fault | Fix |
| --- | --- |
| A full snapshot took longer than the 380 ms after which a client is stalled. When most clients joined together, the standbys made the primary hand over, three times in a row at 300 kbit/s. | An arriving shard counts as progress. |
| A standby's replies waited behind the primary's snapshots, which looked like stalls. As the primary, it then chained deltas on a link with outages. | A new term forgets the stalls. |
| A new primary's mean snapshot size started at 0, so the minimum rate flooded the link, and the base delay then included that queue. | The mean starts at the first size, and the first report counts for the base delay. |
| The loss of a join's first flood stayed at 42% while snapshots had one shard, and each outage then lowered the rate. | An estimate above 15% decays eight times as fast. |
| Under a worker's limit of 20 per second, nothing replaced the snapshots that a join skips. | They are made up. |

With the first two, which were measured together, view lag at 300 kbit/s fell from 888 to 433 ms. `failover` at 400 kbit/s now passes on 24 of 24 seeds.
Its longest gap is 1.8 s, so that margin is small: with other CPU costs in the simulator, one client missed the 2 s.

One handover remained on 2 of 8 seeds when all 64 clients joined at 300 kbit/s. A trace showed clients without a first view
that heard new ticks every 30 ms, in datagrams with events, while the pause between two full snapshots passed 380 ms.

| Attempt | Seeds with a handover, of 16 |
| --- | --- |
| New ticks count as progress if the link status says that the link is too slow | 1: a joining client has no such status yet |
| A link status counts as progress, and is sent only while the primary hears the client | 1: datagrams with events displaced the probes that carry it |
| And a status that is 60 ms overdue gets a datagram of its own | 0 |

Counting every new tick was not tried: a primary that hears no client still sends them, and must hand over.

## Queues shorter than a snapshot

At 800 kbit/s, a queue of 30 ms holds two shards. Once a client's snapshots had three, none arrived, the baseline aged, and they grew.
The loss estimate, over 256 snapshots, took 2 s to reach the 15% at which bursts were shortened.

| Design | 800 kbit/s, 30 ms | 1,200 kbit/s, 20 ms | 400 kbit/s, 100 ms |
| --- | --- | --- | --- |
| Before | 636 | 600 | 222 |
| The client reports two snapshots without their last shard; the rate falls to the burst rate | 1,857 | 1,309 | 223 |
| The same, and shards are then paced singly | 375 | 123 | 361, and seconds below 20 snapshots |
| Shards say whether their burst continues; three truncated bursts step the limit to 15, 0 and -8 ms | 152 | 97 | 322 |
| The same, without the old rule at 15% loss | 139 | 104 | 258 |
| One step, to 15 ms | 114 | 94 | 241 |
| **Two steps: no minimum of four shards, and then 15 ms** | 117 | 106 | 230 |

Pacing is not free: a snapshot that spans several ticks meets more outages. Without the flag in the shard header, those losses
looked like truncation, and the gaps between paced shards like a lower capacity, so pacing sustained itself.

**A queue of one datagram is still not usable** (400 kbit/s, 30 ms): view lag is 116 ms at p50 and 2.6 s at p99, against 300 ms and 2.4 s
as released, and event lag p99.9 is 0.8 s instead of 0.2 s. Shards leave only at ticks, and no pair arrives to show the capacity. A
further step that waits for an empty queue gave 5.7 s. Smaller shards might work, and were not tried.

## Bytes around the payload

`peak` takes 665 kbit/s, and the goal is 600. Little of that is outside the payload ([the breakdown](cellular-links.md#the-default-link-gains-nothing)),
and nothing here lowered it:

| Idea | Estimate | Why it was not built |
| --- | --- | --- |
| Repeat events older than 7 ticks only in every third | 0.7% | It delays events after long bursts of loss. |
| Shorter message and shard headers | 0.3% | |
| A baseline one tick newer than the acknowledged one | 7% | Each outage would cost another snapshot, and view lag p99.9 has 3 ms to spare. |
| Acknowledge each snapshot on arrival | 3% | It doubles the datagrams that the server receives. Inputs already leave at the last moment for a tick, so one datagram per tick cannot carry a newer acknowledgement. |

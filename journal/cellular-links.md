# Cellular and thin links: deltas against snapshots in flight

## The problem

On Mahimahi's `ATT-LTE-driving-2016.down` (50 to 120 ms, 2% loss, a 500 ms queue), view lag p99 was 202 to
234 ms above the floor, against a target of 150 ms. Its maximum was 3.5 s, where the floor's is 1.15 s.
[link-budget.md](link-budget.md) has the earlier attempts.

One `scenario sim` takes 19 s and its p99 varies by 12 ms between seeds, so most figures here are from a
**model**: the production pacer, link, estimator, event sender, client reassembly and link model, with
payloads drawn from the arena's sizes by baseline age (292, 717, 1,108, 1,794 and 3,016 bytes at ages 1, 4, 8,
16 and 30; times 0.55 to 1.45 per client). It runs 600 clients for 30 s in 3 s, with start offsets spread
evenly over the trace. It was a scratch program and is not in the repository. It gave 192 ms for the released
sender, and stays about 10 ms below `sim`. Its noise is about 4 ms. "Excess" is p99 above the floor.

## Causes

p99 is set by three stalls of 0.9 to 1.1 s. A client's lag in a stall is its lag at the start plus the time
since, and it lasts until the queue has drained. Timelines of single clients showed:

| Cause | In one stall |
| --- | --- |
| The minimum of 20 per second made up its deficit into the stall, with deltas that grew to age 46 | 60 KB in 370 ms |
| Each new event took a datagram with the whole unacknowledged backlog | 17 per second, of up to 670 bytes |
| The first snapshot afterwards was a recovery, and was sent three times | 6 KB each |
| The link before the worst stall passes 4,500 bytes in 440 ms, and one round trip of the normal stream is more | A lag of 420 ms at its start |
| A link was not known to stall until its first stall had drained | A lag of 1.6 s from stalls of 0.2 to 0.5 s |

An **oracle** that knows the trace, and sends a delta against the acknowledged view only when it will leave the
queue within a tick, has an excess of 66 ms. A sender that reacts a round trip late and chains every delta, on a
link without any loss, had 109 ms. So the target leaves little room.

## What was tried

Each row adds to the rows above that were kept.

| Change | Excess, ms | Kept |
| --- | --- | --- |
| Released | 192 | |
| In a backlog: only new events, intervals by the time in flight, no rate budget; a first delay step counts at once | 162 | Yes |
| In a backlog, each delta refers to the newest snapshot in flight | 147 | Yes |
| The chain restarts from the acknowledged view once, in case it has lost a snapshot | 133 | Yes |
| Between stalls, two interleaved chains | 129, and 10% fewer bytes | Yes |
| A long queue also marks a link with low loss as one that holds datagrams | 122 | Yes |
| A snapshot that the minimum rate forces is always chained | 120; 324 to 176 on the variable trace | Yes |
| A parity shard for two shards in a backlog | 116 | Yes |
| Restart by age instead of by length, at most 200 ms between snapshots | 110 | Yes |
| 60 snapshots/s between stalls | 24 more | No |
| 20 snapshots/s between stalls, or while the link is slow | 2 to 20 more | No |
| A single chain at all times | No gain: losses cost what the bytes save | No |
| Long intervals for a while after each short stall | No gain | No |
| A single chain, and no event repeats, while the mean queue exceeds 12 ms | 5 to 11 less, but 13 to 21 more on the Verizon trace | No |
| No minimum rate at all | No gain | No |

A wrong guess was that the minimum rate itself was the cost (its large deltas were). Intervals in proportion to the
bytes in flight gave 128 against 133 ms for the time in flight, which needs no scale for each game. Parity across the snapshots of a chain was not built: without
any loss, the excess is only 10 ms lower. Payloads that are 15% smaller gain 15 ms.

A chained delta is as exact as any other. If its baseline was lost, the client drops it, and the server returns to
the acknowledged view when a report shows that. With 2% loss that drops about 28 snapshots per minute.

## Other traces

Model, 960 clients. The generated traces have a log-normal rate with a time constant of 1.5 s. Cells are mean view
lag / excess in ms, and kbit/s.

| Trace | Released | Now | Oracle |
| --- | --- | --- | --- |
| AT&T | 77 / 192, 404 | 67 / 110, 322 | 52 / 66 |
| Verizon | 40 / 172, 456 | 38 / 82, 392 | 31 / 15 |
| 4 Mbit/s, with stalls | 52 / 37, 384 | 51 / 33, 303 | 41 / 15 |
| 2 Mbit/s, very variable, without stalls | 114 / 1,565, 387 | 48 / 194, 282 | 34 / 84 |
| 900 kbit/s, with stalls | 137 / 725, 326 | 74 / 132, 199 | 54 / 75 |
| 350 kbit/s, with stalls | 331 / 1,598, 265 | 161 / 771, 185 | 99 / 250 |

The last row's maximum rose from 3.9 to 4.6 s, and its event lag p99.9 from 1.4 to 1.6 s. The last two rows still have 3 and 7
of 28,800 client-seconds below 20 snapshots, against 14 and 6. In `sim`, the generated
trace of `CellularScenarioTest` went from an excess of 902 to 59 ms with the first version, and the Verizon trace from 253 to 99 ms.

## What the first version broke

| Symptom | Cause | Fix |
| --- | --- | --- |
| A step of the round trip left 20 snapshots/s for good | The backlog rules lowered the rate before the budget could compare two rates | A delay that stays level for 1 s without loss is the path |
| Thin links with outages: p99 of 158 instead of 130 ms | The loss estimate dipped below 7%, and outages broke the chains | Three datagrams lost together rule out low loss for 20 s |
| On real machines, one delay episode of 0.4 s left 576 clients at 40 snapshots/s for 10 s | One stall was enough, and their outages then broke the chains | A link with outages must stall three times in a minute |
| 350 kbit/s with a 100 ms queue: no view for 20 s | Small chained deltas kept the minimum rate in force, which flushed each recovery into the full queue | No chains while over 15% of the shards are lost |
| One second in 9,000 below 20 snapshots | The server counted a gap between first shards as an interruption, and remembered it as long as the check does, but a round trip later | The client reports its idle time, and the memory is 600 ms. Then none in 288,000 |

The search for these found two spirals that the release had too:

- **Event repeats.** At 80 events of 30 bytes per second on 400 kbit/s, the repeats between snapshots filled the link,
  and grew with the queue: 2.2 snapshots/s and a mean lag of 1,427 ms. Limited to a fifth of the budget, they leave
  13 snapshots/s and 149 ms, at the same event lag. Two rules for full queues were tried first and changed nothing,
  because the late repeat after a slow fsync was not yet limited.
- **A queue shorter than a burst.** With 30 ms at 400 kbit/s, only the first shard of each snapshot arrived. That gives
  neither a delay nor a burst rate, so the client never joined and was sent 3.4 Mbit/s. Above 40% shard loss, shards
  now leave singly and the rate falls. Such a link still gets only 3 to 16 snapshots/s, as shards leave only at ticks.

## The default link gains nothing

Model, 10% outages, round trips of 40 to 200 ms.

| Baseline | kbit/s | View lag p99.9, ms |
| --- | --- | --- |
| Acknowledged (mean age 9.5) | 661 | 96 |
| 10 ticks old, acknowledged or not | 631 | 132 |
| 8 ticks | 592 | 169 |
| 4 ticks | 445 | 328 |
| 1 tick | 225 | 617 |
| Acknowledged, with every snapshot in one datagram | 292 | 94.5 |
| Acknowledged, with payloads of 60 bytes | 87 | 94.2 |

The floor is 93 ms, and the model releases each tick 1.5 ms late. So snapshot size costs 2 ms, and the sender has no
other slack. A repeat that reacts to an outage comes too late above a round trip of about 50 ms. With 2% independent
loss, a baseline of 4 ticks saves a third of the bytes and raises p99.9 from 49 to 92 ms, so that was not kept either.

Of about 1,380 bytes per tick, 150 are not payload (computed from the model's counts): 59 of repeated events, 44 of IP
and UDP headers, 25 of tags, 11 of packet and shard headers, and 9 of the server message. Shorter headers, 12-byte tags
and fewer repeats after 100 ms would together save about 2%, at a cost in format, security margin and event lag under
long bursts. None was built.

## A false queue at 20 ticks/s

The fleet simulation's view lag p99.9 rose from 178 to about 245 ms. Its clients poll at 20 frames/s and
get 20 ticks/s, so the delay that they report drifts by up to 50 ms, which passed for a long queue and
started chains on a link with outages. With 200 such matches (simulated): 177 ms before chains, 220 ms
with them, and 181 ms without the queue signal; removing either other signal changed nothing. The
signal now discounts the part of a tick that exceeds 1/60 s, and is unchanged at 60 ticks/s and above.

## A second search for margin

`scenario sim` on the AT&T trace, 128 clients, as the mean and the worst excess in ms of 16 seeds. The same seed varies by about
5 ms between builds, so most of these differences are noise.

| Change | AT&T | Verizon, 4 to 6 seeds |
| --- | --- | --- |
| None | 126, 146 | 94 |
| A single chain at all times | 120, 140 | |
| Probes every 250 ms in a backlog, instead of 60 ms | 120, 143 | |
| Events are repeated only once a later snapshot has passed them | 120, 142, and event lag p99 19 ms higher | |
| Longer intervals in a stall (0.85 of the time in flight; or up to 280 ms) | 122, 139; 122, 142 | |
| No parity in a backlog | 129, 154 | |
| A single chain, fewer probes and longer intervals together | 121, 137 | 114 |
| A backlog begins at 10 ms instead of 20 ms | 120, 136 | 82, against 98 on those seeds |

Over 48 seeds, thresholds of 20, 14 and 10 ms gave means of 120, 119 and 118 ms, and worst seeds of 151, 146 and 142 ms. At 12 ms
and below, a link without a queue skips snapshots after a stall, which a test forbids, so 14 ms was kept. The margin remains small.

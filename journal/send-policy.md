# One send policy: a capacity estimate, chained deltas and a cap

## The problem

On healthy servers with 2 to 6% loss, view lag p99.9 was 170 to 200 ms wherever a link's capacity was near the player's
demand (`scenarios/near_capacity.toml`); an ideal sender has 41 to 52 ms there. Five classes each decided whether something
might be sent, from predicates that they combined in their own ways.

## Method

Most figures are from a **model**, a scratch program that is not in the repository. It runs the production sessions, client
connection and link model, and replaces only the encoder: sizes follow the arena's by baseline age, times a factor per client
that wanders between 0.4 and 1.7 and jumps about every 15 s. 192 clients for 30 s take about two CPU seconds, a twelfth of
`scenario sim`. For the old sender on `peak` it gave 659 kbit/s and 98 ms, where `sim` has 666 and 97. The first version had no
jumps, and missed a fault that `sim` showed: the estimate of a client with small snapshots drifted up until it respawned in a crowd.

## The design

`ClientLink::get_state` sums up the estimator and the budget as a `LinkState`, with one kind of link and one state of its flow.
`SendPolicy::plan_tick` turns that into a `SendPlan`, and `Session` only carries it out.

The policy keeps a debt in bytes. Each tick pays off an allowance: 90% of the measured capacity, or 97% of the cap. Without a debt,
a snapshot uses the acknowledged baseline; with one, it is chained or skipped. So the share of acknowledged deltas is any
fraction, and a wrong prediction of a size corrects itself. The only explicit choice is the interval *m* of chained deltas. It
minimizes 2*m* + *K* (ln 0.001 / ln *f* - 0.6) ticks, where *K* is the resulting distance between acknowledged deltas and *f* the
share of them that is lost. Queueing is a constraint and not a term, because a term for it gained nothing.

## What each part gains

Model. View lag in ms, as mean / p99 / p99.9. Each row removes one part.

| Variant | 1,200 kbit/s, 6% independent | 800, 2% independent | 1,000, 10% outages | 800, 5% Gilbert | 500, no loss | 400, 10% outages |
| --- | --- | --- | --- | --- | --- | --- |
| Before, with path MTU discovery | 34 / 108 / 169 | 37 / 115 / 188 | 41 / 119 / 190 | 44 / 140 / 259 | 68 / 255 / 598 | 97 / 271 / 473 |
| **Everything** | 26 / 53 / 66 | 29 / 58 / 79 | 33 / 91 / 125 | 32 / 113 / 213 | 39 / 89 / 115 | 63 / 219 / 386 |
| No capacity estimate | 32 / 97 / 141 | 37 / 112 / 175 | 40 / 119 / 195 | 42 / 137 / 241 | 60 / 179 / 418 | 93 / 321 / 576 |
| Skipped ticks instead of chained deltas | 28 / 56 / 69 | 32 / 64 / 82 | 36 / 95 / 131 | 36 / 116 / 215 | 52 / 135 / 329 | 80 / 254 / 399 |
| No buffer for snapshots that overtake their baseline | 27 / 54 / 67 | 29 / 59 / 81 | 33 / 92 / 129 | 33 / 114 / 213 | 39 / 90 / 121 | 64 / 233 / 536 |
| Always *m* = 1 | 26 / 53 / 66 | 29 / 58 / 79 | 32 / 91 / 125 | 32 / 113 / 214 | 37 / 83 / 112 | 58 / 271 / 509 |

| Variant | Cap of 560, 2% independent | Cap of 256, 2% independent | Cap of 400, 10% outages |
| --- | --- | --- | --- |
| **Everything** | 17 / 48 / 77, at 59 snapshots/s | 29 / 131 / 251 | 26 / 110 / 174 |
| Skipped ticks instead of chained deltas | 21 / 59 / 88, at 47 | 33 / 94 / 135, but 297 kbit/s | 30 / 108 / 161 |
| No buffer | 17 / 52 / 86 | 29 / 133 / 257 | 27 / 115 / 188 |
| Always *m* = 1 | 17 / 49 / 80 | 36 / 352 / 589 | 24 / 151 / 294 |

**The wrong guess was that chaining is the remedy.** Nearly all of the gain is from not finding the capacity by building a queue:
the old budget grew until a queue of about 30 ms showed, a round trip late, and the queue then aged the baselines. Chaining adds
3 to 6 ms near the capacity, keeps 60 snapshots/s, and matters most far below it. Without it, a low cap cannot be met at 20 snapshots/s.

**Parity was not the cause either.** Letting the policy drop parity where that lowers the expected lag was built (fcff285) and
removed: on six links with 7 to 10% independent loss it changed p99.9 by at most 2 ms. Within an allowance, parity only makes
the acknowledged deltas rarer.

| Tried | Result |
| --- | --- |
| 80% of the capacity, or 97% | At 800 kbit/s p99.9 is 74 and 102 ms, against 74 at 90%. At 400 kbit/s it is 508 and 285, against 314 |
| Trusting the gaps between shards only where they exceed the jitter | Worse: 151 against 65 ms on a link of 2,000 kbit/s and a game of twice the size. Ample links with 30 ms of jitter lose nothing without the rule |
| Chained deltas into a modelled queue of 16 or 33 ms | No gain over none |
| A weight of 1 or 4 for the interval | 1 raises the mean by up to 5 ms; 4 raises the tail at low caps |
| Longer pauses between the full snapshots of a join | No gain |
| An unmeasured capacity grows by 0.5% per sample, always | 115 ms at 800 kbit/s. Only while 70% of it is in use: 81. With 0.2%, 500 kbit/s fell from 137 to 109 ms |
| A long queue marks a cellular link only if the link has become slower | 72 to 64 ms at 1,200 kbit/s; the flood of a join had marked it. Without the signal, a variable trace has a p99 of 286 instead of 185 ms |

**Under CPU overload, skipping wins.** With cold caches, encoding a match tick takes 276 us against acknowledged baselines, about
145 us at an age of 1 and 175 us at 3 (real, three runs each on a busy machine). Chaining every second snapshot would add ages to
that tick or save 65 us at best, and the sends remain. Skipping it saves half of both. So the worker's limit never causes chaining.
Under that limit, clients now also send only as often as they receive, and events are not repeated between snapshots.

## What the first version broke

| Symptom | Cause | Fix |
| --- | --- | --- |
| Undecodable snapshots in a world of 20,000 objects | The client, with six views, took a chained baseline as proof that older ones were no longer needed | The message marks a chained snapshot |
| 800 kbit/s with a 30 ms queue: p99 of 443 ms | Small chained deltas arrived whole, so truncated bursts were reported less often, and the steps of the burst limit were too long | Steps of two shards and 8 ms, then single shards; the budget's rate stays below a thin link's capacity |
| The same link sank to 400 kbit/s | While shards were lost, the client counted the server's pacing as the link's gaps | It does so only until it has a rate |
| A standing queue at 300 kbit/s | The base delay rose quickly because the budget was not the limit | It rises slowly near the capacity too |
| Bursts of 3,000 events: p50 of 65 instead of 52 ms | The rate was held to a capacity that jitter understates | That applies below 2 Mbit/s only |

## Misses

- **Below about 400 kbit/s, the tail is worse than before.** At 300 kbit/s with 10% outages and a 100 ms queue, the mean fell from 142 to
  115 ms, but p99 rose from 412 to about 700 ms. One acknowledged delta nearly fills that queue, and the chained ones that keep the minimum rate
  then truncate it. Not chaining below the minimum rate, or judging that rate by the acknowledged deltas, gained nothing beyond the noise.
- **The AT&T trace** is 96 to 136 ms above the floor at p99 (`sim`, eight seeds, mean 114), and the goal was 100. None of these gained in the model, where p99 is 731 ms
  and the floor 618: longer intervals in a stall (744), a single chain between stalls (737 to 740), fewer probes (741), no event repeats (737), one restart
  of the chain per stall (743), an allowance of a half or a quarter of the capacity (758, 796). [cellular-links.md](cellular-links.md) shows that a sender
  which reacts a round trip late has 109 ms even without loss.

## Bounds

| Bound | Limit | Before (44952ff) | Now |
| --- | --- | --- | --- |
| `near_capacity`: `dsl`, view lag p99.9, ms (`sim`) | 100 | 173 | 64 |
| `narrow` | 100 | 205 | 76 |
| `far_bursty`, above the floor | 45 | 76 | 24 |
| `byte_cap`: kbit/s, mean and p99 (`sim`) | 540, 580 | | 480, 549 |
| `byte_cap`: view lag p99.9, ms | 100 | | 73 |
| `stale_baselines`: `thin`, p99 and p99.9 above the floor, ms (`sim`) | half | 49, 74 | 22, 34 |
| `peak`: render age p50 and input lag p50, ms (`sim`) | no rise | 136.3, 22.7 | 135.1, 22.8 |
| `peak`: kbit/s (`sim`) | goal 600 | 666 | 652, a [miss](snapshot-bytes.md#the-last-2) |
| `peak` with an MTU of 1,500: datagrams/s (`sim`) | 85 | | 83.9 |

On real processes, with seeds 73, 74 and 75, on a busy machine:

| Bound | Limit | Measured |
| --- | --- | --- |
| `near_capacity`: `dsl`, view lag p99.9, ms | 100 | 65 / 66 / 68 |
| `narrow` | 100 | 79 / 77 / 76 |
| `far_bursty`, above the floor | 45 | 29 / 33 / 31 |
| `byte_cap`: kbit/s, mean | 540 | 482 / 481 / 479 |
| `byte_cap`: kbit/s, p99 | 580 | 554 / 554 / 549 |
| `byte_cap`: view lag p99.9, ms | 100 | 74 / 75 / 73 |

[event-timing.md](event-timing.md#on-real-processes) has the real runs of `peak`.

# Snapshot bytes

## Problem

Bandwidth is a studio's largest bill, and each further datagram costs kernel time and loses more
snapshots. The targets at baseline age 8 were a third of ioquake3's bytes on the synthetic trace (1,344
nearby) and half on the OpenArena trace (841). Motion prediction with fixed Golomb codes comes to about
1,635 on the first, in a sizing model. The codes must not be tuned to a game, and records must stay shareable.

## What each part gains

Measured with `codec_bench`, one part disabled at a time; mean payload bytes. Synthetic and OpenArena
are at age 8 (OpenArena with 4 clients), the two arena worlds at ages 4 to 15. "Hard" is the world of
`hard_motion`: float physics with drag, and 600 steered objects.

| Variant | Synthetic | OpenArena | Arena | Hard |
| --- | --- | --- | --- | --- |
| Everything | 1,185 | 688 | 1,217 | 3,185 |
| No adaptation: the default tables | 1,860 | 835 | 1,840 | 4,773 |
| No declared gravity | 1,442 | | | |
| No spawn relative to an avatar | 1,382 | 691 | 1,412 | 3,305 |
| One Rice-like code shape instead of 42 | 1,272 | 769 | 1,328 | 3,435 |
| No bias in the predictors | 1,274 | 691 | 1,303 | 3,263 |
| No change age (one bounce explains the position) | 1,262 | 688 | 1,321 | 3,185 |
| No learned slopes (drag) | 1,193 | 690 | 1,217 | 3,310 |
| No shared bit for rare values | 1,185 | 687 | 1,219 | 3,184 |

- The shared bit for rare values gains nothing here, because these types have few rare fields. It
  stays for wide types, where each rare column would cost a bit per record, and it is what a constant
  value falls back to when it first varies.
- Schema hints for drag and for a spawn's origin were planned. Both turned out to be learnable, so the
  schema has neither. Gravity stays declared: a learned bias cannot remove the record itself.

## Tuning, and two wrong guesses

| Variant | Synthetic | OpenArena | Arena | Hard |
| --- | --- | --- | --- | --- |
| Fit after 16, 64, 256, 512 ticks | 1,185 | 688 | 1,217 | 3,185 |
| Fit every 16 ticks | 1,205 | 735 | 1,316 | 3,341 |
| Fit after 128, 512 ticks | 1,185 | 686 | 1,219 | 3,182 |
| No minimum gain for a new code | 1,188 | 692 | 1,222 | 3,199 |
| Anchors for 12 ticks instead of 24 | 1,182 | 688 | 1,223 | 3,176 |
| Anchors for 48 ticks | 1,188 | 688 | 1,227 | 3,203 |

Fitting more often was expected to cost only CPU. It costs up to 8% in bytes, because every changed
table is repeated for a round trip. And a longer anchor window was expected to help; it dilutes the
sample with objects that few clients need. Fitting now starts at 64 ticks and the window is 16, which
together cost 0.7% on the 600-tick synthetic trace and save CPU.

## Tried in a model, not built

Order-0 entropy of the residuals on the traces, in bits per record, with the best factor per field:

| Objects | Age 1 | Age 4 | Age 8 | Age 16 |
| --- | --- | --- | --- | --- |
| Synthetic steered: one baseline / two | 8.3 / 7.3 | 22.0 / 22.0 | 29.8 / 29.8 | 39.0 / 39.0 |
| Synthetic players | 20.6 / 16.9 | 29.8 / 26.3 | 37.6 / 35.2 | 49.3 / 47.8 |
| OpenArena players | 29.1 / 23.8 | 43.6 / 40.5 | 53.8 / 51.8 | 64.4 / 63.7 |

- **Two baselines** give acceleration and turn rate. At age 8 they save 2.4 bits on 34 records, 10
  bytes or 0.9%: steering decorrelates within a round trip. The server would also have to know a second
  view that each client holds, and records could be shared only between clients with the same pair.
- **Arithmetic coding.** A steered record takes 31.7 bits against an entropy of 29.8, so an ideal coder
  would save about 6%, and would run once per client instead of once per age.
- **Indices.** Rank gaps take 93 bytes of 1,185. Letting the client evaluate the relevance rule would
  remove only the objects that leave, and would put the rule into every client.
- **Headers.** The checksum, all flags and padding are 11 bytes, 7 of them the despawned-or-left bits.

## Can the cost of baseline age be cut?

Measured mean bytes on the synthetic trace:

| Age | 1 | 2 | 4 | 8 | 16 | 32 | 60 | 128 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Bytes | 317 | 517 | 772 | 1,185 | 1,898 | 3,246 | 5,579 | 9,151 |

If a snapshot must be decodable from the acknowledged baseline after *any* loss, it may be the only
one that arrives, so it must hold the information between the two views. No code avoids that; only a
younger baseline does. The alternative is to rely on several packets: stream the one-tick deltas under an
ideal erasure code, at r times their size per tick. After a burst the client then needs several more
packets before it has the present. Simulated on the default link without reordering, 1.5 million ticks:

| Scheme | Bytes per tick | View lag p99 | p99.9 |
| --- | --- | --- | --- |
| Acknowledged baseline, mean age 9.5 | about 1,330 | 69 ms | 93 ms |
| r = 2 | 634 | 144 ms | 269 ms |
| r = 3 | 951 | 92 ms | 157 ms |
| r = 4 | 1,268 | 85 ms | 126 ms |
| r = 5 | 1,585 | 71 ms | 111 ms |

Every rate that saves bytes breaks the 100 ms bound, so it was not built.

## A second table for collisions

Real runs of 10 s with two matches gave 682 kbit/s per player on `peak` (bound 800, goal 600) and 1,666
on `hard_motion` (bound 1,700), too close for other seeds. In the hard world a bouncing object took 25
bits per record and a rocket 16, because one table served both its rounding noise and its bounces.
Updates with a large velocity residual now get their own subset and table where they are a minority.

| Variant | Arena | Hard |
| --- | --- | --- |
| One table | 1,217 | 3,182 |
| Split from 64 updates, outliers above 4 + age / 4 | 1,222 | 3,113 |
| Outliers above 1 + age / 3 | 1,221 | 3,109 |
| Split from 160 updates (chosen) | 1,217 | 3,101 |

The estimate was 4% and the gain is 2.5%: the second subset costs index bits. At 64 updates the players
were split too, which lost bytes.

## Spawn records for old baselines

Only objects of the last 16 ticks had an anchor, so a client with an older baseline got absolute records
for the rest. The window now follows the oldest baseline of the tick, up to 64, and the table is still
fitted to the youngest 16 ticks, which avoids the dilution measured above. Mean bytes, 900 arena ticks:

| Variant | Arena, ages 4-16 | 18-30 | 60 | Hard, 4-16 |
| --- | --- | --- | --- | --- |
| Before | 1,287 | 2,505 | 5,292 | 3,178 |
| Anchors up to the oldest baseline (kept) | 1,287 | 2,406 | 4,951 | 3,178 |
| That, and 256 samples per fit instead of 128 (kept) | 1,287 | 2,406 | 4,951 | 3,165 |
| Anchors, and fits every 1,024 ticks instead of 512 | 1,295 | 2,426 | 4,995 | 3,177 |
| Anchors, and three scales searched instead of four | 1,290 | 2,413 | 4,978 | 3,182 |
| Anchors, and a minimum gain of 16 bits instead of 6 | 1,288 | 2,402 | 4,943 | 3,180 |

## The last 2%

`peak` took 666 kbit/s (simulated), and the goal was 600. It now takes 652. A snapshot of 1,206 bytes has 1,080 of records, which are
within about 6% of their entropy, 103 of indices, 11 of code tables and 12 of checksum and flags.

| Idea | Gain | Built |
| --- | --- | --- |
| A table carries only the codes that changed | Tables take 6.3 instead of 15.2 bytes at ages 2 to 20: 0.7% | Yes |
| A first shard has no offset or index, and a whole payload no size | 3 bytes per snapshot, and 7 more fit in one datagram | Yes |
| [Fewer repeats of old events](event-timing.md#repeats) | About 1% | Yes |
| One header for all shards | At most 3 of the 4 bytes of a later shard's header, 0.1% (estimated). Parity needs each shard to name its payload's size | No |
| Acknowledging each snapshot at once | 3% (estimated), for twice the datagrams that a server receives | No |
| Objects that enter the view, relative to the edge of the view | About 4 bits on 15 records, 0.6% (estimated). The client would need the relevance rule | No |

The first form of the shorter header made a first shard one byte smaller than the later ones. Segmentation offload needs equal sizes, so
a match tick took 97 messages instead of 69. The simulator does not model that, and only a profile showed it. Later shards now omit
their offset too (3f5e099).

No lossless change that was found reaches 600 with acknowledged baselines. A [cap](send-policy.md) does: at 560 kbit/s the same link takes a
mean of 483, and view lag p99.9 rises from 99 to 131 ms.

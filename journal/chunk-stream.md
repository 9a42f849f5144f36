# The chunk stream, its window code and its models

## Problem

A player took 643 kbit/s in 83 datagrams per second on the default link, because each snapshot repeated every change since
the acknowledged view. The targets were 460 kbit/s, and at most 520, without more lag or a slower encoder.

*Bench* figures are mean payload bytes from `codec_bench --format arena --age 4-15 --depth 8`, with every view verified.
*Simulated* figures are from `tickwire scenario sim`, with one seed and one or two matches unless stated. The machine had a load
of 60 to 600 on 32 cores, so times are rough. The steps of the first version are the commits 04abc7b4 to 263d5809.

## Design

- **Chunks for sparse changes, one delta for dense ones.** The first grow linearly with the baseline's age, and the second
  logarithmically. The encoder decides per column while the match runs. Chaining a column again adds the type's objects anew.
- **A window code with XOR only.** Older chunks are folded into the newest ones with pseudo-random rotations. It costs the
  encoder one pass over a few hundred bytes. A code over GF(256) was not built.
- **The client chooses the depth**, because it alone knows exactly which snapshots it has missed, and it outlives a failover.
- **Range coding of shared records.** A record is multiplied out into an interval once, and appended to each payload.
- **Small models, fitted online.** One feature, up to eight leaves and parametric distributions. They take 2 to 3 bytes per
  snapshot once they have settled (simulated), and need no training.
- **A standalone chunk** for a baseline that the stream lacks. So joins and failovers are one case, without a full snapshot.
- **Chained deltas stay.** They are now only a choice of baseline. Chunks do not replace them for the direct section.

## What each step gained

| Step | Bench, bytes | Default link, simulated |
| --- | --- | --- |
| Before | 1,281 (ages 4 to 16) | 643 kbit/s, 83 datagrams/s |
| Chunks, range coder, models and a depth | 1,022 | 587, 78 (20 s) |
| Updates predicted from the previous tick's; generations from the view | 945 | 533, 69 |
| A step count for avatars whose inputs are late | | 511, 66; payloads fell from 1,009 to 981 bytes |
| A safer depth, the time of an impulse in a longer chunk, and the position as a feature | 933 | 519, 67 |
| Early samples that span more ticks, and an earlier refit | | 521, 67; `hard_motion` fell from 1,570 to 1,458 |

Of the third row, the previous tick gave about 60 bytes and generations about 20. The first step's parts were not measured alone.

## Results of the first version

[Its lag and speed](chunk-stream-lag.md) have later figures.

Simulated, before and after: kbit/s, datagrams per second, and view lag p99.9 in ms. Rows with * are from the last commit, and
the others from up to five commits before it.

| Link | Before | After |
| --- | --- | --- |
| 10% outages, seed 103 * | 643, 83, 98.4 | 521, 67, 98.4 |
| The same, seeds 103, 1 and 2 | 643, 668, 648; lag 98.4, 94.2, 96.9 | 519, 536, 530; lag 99.7, 101.0, 96.7 |
| 2% independent | 627, 80, 45.8 | 391, 60, 42.7 |
| 10% independent | 797, 105, 57.4 | 446, 62, 59.3 |
| Gilbert | 651, 85, 220.7 | 596, 79, 219.6 |
| `hard_motion` * | 1,577, 183, 105.2 | 1,458, 173, 104.9 |
| A crowded world with failovers | 1,544, 178, 104.2 | 1,344, 166, 101.0 |
| A recorded LTE link | 334, 58, 1,098 | 289, 52, 1,096 |
| 400 kbit/s | 357, 72, 358 | 358, 73, **433** |

Measured with `codec_bench`, alternately, in us per match tick or per snapshot:

| Work | Before | After |
| --- | --- | --- |
| Encoding the arena, cold caches | 326, 286, 333 | **370, 496, 454** |
| The same, warm | 237 | **369** |
| Encoding `hard_motion`, cold caches | 427, 389 | **1,304, 1,212** |
| Decoding an arena snapshot | 17 | 52 |

The OpenArena trace, on which the models were hardly tuned, went from 755 to 706 bytes at ages 4 to 16.

So the targets are missed: the bytes are at the upper limit, the encoder is slower, and thin links have more lag. Of the encoder's
time, writing chunks, packing records, appending records and writing subsets take about 10% each, gathering rows 5%, and fitting 6% in
the first 1,500 ticks. Vectorizing the packer cut it from a third of the time to a ninth. The rest is serial work per client: about 130
intervals and 100 flags and gaps, at 7 cycles of latency each.

## What failed

**Reducing the depth to fit a thin link** (9e691c60, removed by 2716e14a). A snapshot with two chunks heals itself, whereas a chained one
does not, so this looked strictly better. But a block that is hardly larger than a chunk repairs a loss very slowly.
View lag p99 / p99.9 in ms, simulated:

| Least depth | Cap of 400, 2% loss | Cap of 400, 10% outages | Link of 400 kbit/s | 800 kbit/s, 30 ms queue |
| --- | --- | --- | --- | --- |
| The old codec | 66 / 107 | 109 / 177 | 209 / 358 | 105 / 218 |
| 2 | 204 / 563 | 586 / 805 | 813 / 1,237 | 98 / 642 |
| 60% of the requested | 52 / 107 | 110 / 194 | 251 / 459 | 109 / 264 |
| The requested (kept) | 58 / 100 | 105 / 170 | 237 / 454 | 111 / 253 |
| All chunks after a chained delta | 60 / 102 | 108 / 182 | 249 / 501 | 115 / 271 |

The fourth row still had three rules that went with the reduction: split snapshots to measure the capacity, a deficit limit of
at least one datagram, and chained snapshots after any deficit if acknowledged ones fit. The last two columns are worse than with
the old codec in every variant. The likely cause is that chunks of several ticks have no follow-ups, and that old baselines pay
for each step of an avatar. That was not confirmed.

**Depths up to 32.** With Gilbert loss they cost 12 ms at p99.9 (232 against 221) and saved nothing. Above 10 the client now asks
for all chunks: 220 ms at the same 596 kbit/s.

**Elimination over single bytes** filled in, and hit its work limit in 42% of the cases with a depth of 3 and 8 losses. Eight
independent lanes fixed that. With a depth of 2 and 12 losses, 2% still never decode, and need the server's fallback.

**One log of chunks in the client.** At a join, a chained snapshot starts at the newest full one, and the baseline then returns
to an older view. The client needs several logs until then. This case was thought impossible, and the session tests found it.

**Richer contexts.** Empirical entropy of a drone's record at age 9: 32.0 bits without a context, 30.1 with the best feature, and
29.9 with the best pair. So there is one feature. Predicting the second axis from the first one's impulse gained at most 0.2 bits.

**Wrong guesses.** The bench's bots never send late inputs, so it hid 70 bytes of avatar positions. Generations cost 7.5 bits in a
fitted table, not because of their spread but because they drift between fits. And scalar coding was expected to be about as fast
as the old vector code.

## Not tried

Estimates in bytes per snapshot, of about 950: predicting which balls bounce, 25; a projectile's direction from its owner's yaw, 27,
which needs that direct field at the tick of the spawn; entries relative to the edge of the view, 10; the anchor as a rank, 6.
Chaining every column for clients with a depth of 3 would help clean links, but needs a second set of records.

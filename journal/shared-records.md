# The shared half of the encoder

## Problem

Relevance, history and encoding took 515 us of a real match tick of 2,050, and in 0.4.0 about two thirds of that. The half that all
clients share took about 230 us: the history of three replicas, the change window, the rows, their packing, fitting, hashes and relevance.

All times are real, in us per match tick, from an AMD EPYC (Zen 5) VM at 3.3 GHz whose other cores were overloaded. One binary varied
by a factor of two. So each pair below comes from two binaries that shared one core under `perf`, and compares only within its row.

```sh
codec_bench --format arena --age 4-15 --depth 8 --cold-match-count 4 --tick-count 1200
```

*Hard* is the world of `hard_motion`, and *large* has 20,000 objects. No change alters the format of a record.

## Roofline

An arena tick has 40 batches with 2,900 rows, 200 columns and 1,020 vectors of 16 values. A simulated `peak_failover` has the same counts.
The hard world has 7,000 vectors. The core retires four additions per cycle, two shifts, products or permutations, and one compression.

| Work | Count | Least time |
| --- | --- | --- |
| Loading, modelling and multiplying out the values | 1,020 vectors x 110 operations, at three per cycle | 11 |
| Relevance and checksums | 2,240 blocks x 29 operations, and the hashes | 8 |
| Comparing the world on three replicas | 5,250 vectors x 4 operations | 2 |
| Cold lines: the world on three replicas, 15 records of the log, the tables | 7,000 x 5 ns | 35 |

So the floor is about 55 us for three replicas, or 40 for the benchmark's one. On a quiet core, packing now takes 23 us and loading rows 7.

## What each change gained

| Change | Stage | Arena | Hard |
| --- | --- | --- | --- |
| Leaves stored by parameter and found by binary search; tokens by permutation instead of a gather; three short loops; full intervals found once per value | Packing | 64 to 49 | 284 to 190 |
| Rows compressed in one pass over the batch's mask; the previous tick's tables prefetched | Rows | 57 to 29 | 188 to 101 |
| The additions of all views as masks. A new object gets both kinds of record, for 0.1% of the bytes | Rows | 30 to 25 | |
| No work for an absent feature or regressor | Packing | 35 to 33 | 163 to 155 |
| Scalar loads instead of the gather on AVX2 | Packing | 59 to 56 | 402 to 366 |
| The four changes to fitting, below | Fitting | 26 to 15 | 97 to 59 |
| Private and ownership changes logged as lists | Window | 25 to 24, large 121 to 101 | |
| Resting bodies of a nonlinear motion dropped before their rows are built | Rows of `box2d_shooter`, real cluster | 107 to 55 | |
| One vector comparison each for the leaf and the token, one `div` per record, no branch on a sign | Decoding a snapshot | 42 to 32 | |

The rule for an engine's viewer masks now tests a block of objects at once. That was not timed.

**Fitting** took a constant budget for a match's first 1,200 ticks, because each table was searched anew four times. The cost is the
fitter's samples as a share of the packer's, in single runs that vary by a quarter.

| Change, alone | Cost | Arena, bytes | Hard, bytes |
| --- | --- | --- | --- |
| None | 67% | 910.0 | 2,754 |
| A value is searched again only if its errors have drifted | 42% | 908.8 | 2,752 |
| Features are compared with two of the four candidates per leaf | 46% | 910.2 | 2,754 |
| A feature must gain 1% before its leaves are refined | 59% | 908.0 | 2,751 |
| Samples of 512 rows instead of 1,024. 768 was kept | 51% | 901.9 | 2,763 |
| Rejected: a first pause of 512 ticks | 51% | 909.7 | 2,780 |

A table that the previous tick has not used also waits, which spares the tables of a takeover's standalone chunks.

## What did not work

- **Only even ticks as baselines** halves the rows, but not the batches, because recent additions have every age. The stage went from
  142 to 134 us, and from 315 to 270 in the hard world. The bytes rose by 2.5 and 2.2%.
- **One fused loop per value,** even without the gather: 62 to 53 us. Every vector operation has a latency of two cycles here, and
  the scheduler holds about one iteration.
- **Drift measured by the cost alone.** A flat distribution takes the same bits when the errors shrink from 1,000 to 1, so such a table
  stayed for a minute. No benchmark showed it, but a new test did. The mean token now counts too.
- **Samples as runs of consecutive rows** saved 3 us, and 15 after a takeover. They cost 0.3% of the bytes, and three tests of thin links failed.
- **Rough fits without a line** cost 3% of the bytes after takeovers. Trying fewer lines saved 5% of their time, and was dropped.
- **Prefetching a batch's output in shares, and sets that get their memory in the order of use,** gained about 3 us on real nodes, which is
  within the noise. They stay because the second bounds the memory by the sets of one tick.
- **Not testing the residuals of a type whose columns are all direct** moved the cache misses to the next loop: 503 against 502 us.
- **A wrong guess:** `memmove` in the benchmark's profile is mostly its own copy of the world. On real nodes its largest caller is the
  history, with 13 us, as the first reader of three cold worlds.

Rejected by estimate:

| Option | Gain | Cost |
| --- | --- | --- |
| Standbys build their history at promotion | 25 us | 1 to 3 ms per promoted match, when the survivors are fullest |
| The standbys get the primary's tables | 2.5 ms per takeover | 3 kB of replicated state, and larger tables in each standalone chunk |
| Dense types packed in place | None | A tenth to a quarter more vectors |
| 16-bit lanes for errors and tokens | A fifth of packing | A change of format, and a second path for wide values |

## Result

The whole stage, with the per-client half as it was at 2725f5a2. The three benchmarks shared one core. The figures of 0.4.0 leave out
a list of departures, which grows only because its benchmark names no acknowledged tick.

| World | 0.4.0 | 9f4e6aed | 2725f5a2 | Of those, the shared half |
| --- | --- | --- | --- | --- |
| Arena | 298 | 395 | 291 | 161 to 118 |
| Arena at 20 snapshots per second | | 229 | 179 | 84 to 64 |
| Hard | 543 | 1,183 | 914 | 584 to 413 |
| Large | 1,848 | 2,933 | 2,454 | 1,061 to 812 |
| 4 players and 50 objects | 40 | 52 | 47 | 32 to 28 |
| Decoding an arena snapshot, alternately | 18, 19 | 49, 47 | 38, 37 | |

The arena's bytes fell from 908.2 to 903.9. Those of the large world rose from 6,105 to 6,131.

So the arena is level with 0.4.0 in the benchmark, and the others are not. On real nodes the stage is still 9 to 16% above 0.4.0: 547 and
544 us against 472 and 499, at a517b656, with two clusters on one core of the overloaded host. What stands in the way:

- **The models.** A value takes about 110 vector operations, and the hard world has 110,000 values per tick. The three loops
  are 60% of packing, and no instruction stands out in them.
- **Cold memory.** On real nodes, loops that only copy or clear take two to three times as long as in the benchmark. Outside packing and
  the history, no function of this half exceeds 12 us.
- **Decoding** is one serial chain, with two divisions and a vector search per value.

The decoding times here used the processor's wide division, through inline assembly. That was removed, because the client must be standard C++. The
arena then took 34.1, 34.4 and 39.2 us per snapshot, against 32.9, 33.4 and 33.7 at the same time.

# The encoder with cold caches

## Problem

The snapshot path was the largest part of a match tick, and the goal for it was 200 us in a running
cluster. [tick-cost.md](tick-cost.md) blamed cache misses. `codec_bench` got `--cold-match-count` and
`--no-avx512` to test that.

## Measuring on a shared host

One binary took 350 to 710 us within minutes, also with nothing else running in the VM, because the host
gives each core's other hardware thread to other machines. Eight independent 512-bit additions took 0.94
or 2.08 ns. Three methods were usable:

- Both binaries time-sliced on one CPU, each under `perf record`. They then see the same contention, and
  stages compare within about 10%. All pairs of stage times below are of this kind.
- Instruction counts from callgrind, which runs the AVX2 code.
- Sampling at 2 kHz. At 10 kHz the timer interrupts of the VM inflated the result.

They showed that the time follows the number of instructions, about 3 million per tick on AVX2, far
more than the cache misses. That was the main wrong guess.

## Design

| Decision | Before | Why |
| --- | --- | --- |
| One call encodes all clients of a tick | One call per client | Relevance comes first, so only the records that some view needs are packed, and what the match keeps is prefetched meanwhile |
| All working memory is per thread, and equal layouts share a `CodecPlan` | Per match | A match keeps only its log, view masks, anchors and tables |
| The history compares with a copy made just before the step | Its own copy of the world | No 112 kB per replica to load and write back. The copy also prefetches the world for the game |
| A despawned object's values are logged as a row | As residuals in each column | The scan of a projectile column then finds nothing, and its branch is predictable |
| A payload is a list of pieces, concatenated in one loop | A loop per section | With AVX-512, two prefix sums concatenate eight pieces at once |
| Values are coded by column, with byte shuffles as look-up tables | By row, with a gather on AVX2 | Parameters stay in registers |
| Owner-only checksums visit each object that has such a value | Each viewer scanned all owners | Most objects have none |
| Spawn and absolute records are grouped | Mixed | The only change of format. It has the same size, and the decoder reads by column |

## Steps

These decisions were one change, because each depends on the batch. Its stages are therefore
given separately. Microseconds per match tick, under heavy contention.

| Change | Stage | Before | After |
| --- | --- | --- | --- |
| The batch, with the inner loops below | Writing payloads, AVX-512 | 234 | 156 |
| | Symbols and packing, AVX-512 | 101 | 67 |
| | Owner-only checksums | 12 | 1 |
| | History | 20 | 17 |
| Occupied bytes compressed with VBMI2, instead of a step per word | Removals and additions | 63 | 58 |
| Four vectors interleaved, to overlap the prefix sums | Concatenation, AVX-512 | 44 | 39 |
| Four gap codes per piece instead of two | Concatenation, AVX-512 / AVX2 | 28 / 35 | 24 / 30 |
| Occupied bytes and a table, instead of one loop over all members | Listing subsets, AVX2 | 40 | 34 |
| Equal views reuse the previous payload | All objects relevant | 64 payloads | 13 |

## What did not work

- **Listing all subsets before writing any**, against failed store forwarding: 365 us before and after.
  The structure stayed, because it is no more complex.
- **View masks in tick order**, against TLB misses: 17 us of prefetching before and after. It stayed
  because it needs no growing ring.
- **Separate arrays in the loop over all members:** 58 us instead of 46. That loop waits for the
  selection of its next block, whatever its instruction count.
- **Prefetching the packed records** before they are scattered: no change.
- **`second != 0 ? 2 : 1`** compiled to a branch that was wrong for every tenth record in callgrind's model. Adding the
  comparison's value compiles to `sbb`.
- **`std::ranges::copy`** from a span to a vector is a loop of 16-byte moves in libstdc++ 12.
- **Fitting every 1,024 ticks** costs 0.5% in bytes ([snapshot-bytes.md](snapshot-bytes.md)).

Rejected by estimate: byte-aligned records remove the concatenation, and cost 8% in bytes. Gaps between
indices instead of ranks save 13 us, and cost 2%. Even baselines only would halve the ages to encode,
and cost 3.5%, with more datagrams.

## Result

Real runs of `density.toml` with 24 matches and no fault, alternating with the previous release. The
figures are the samples of all three replicas in snapshot and relevance code, from 2 s of each run.

| us per match tick | Release | Now |
| --- | --- | --- |
| AVX-512 | 323 / 416 / 359 | 275 / 356 / 299 |
| AVX2, one pair | 623 | 378 |

The goal of 200 is missed, and the gain on AVX-512 is only 15%, less than in the benchmark:

| `codec_bench`, run side by side | Release | Now |
| --- | --- | --- |
| Synthetic, warm, AVX-512 | 261 / 348 / 336 | 229 / 179 / 235 |
| Synthetic, warm, AVX2 | 423 / 483 / 477 | 241 / 235 / 234 |
| Arena, cold, AVX-512 | 540 / 494 / 571 | 311 / 352 / 256 |
| Arena, cold, AVX2 | 578 / 630 / 488 | 428 / 440 / 407 |
| All objects relevant, cold, AVX-512 / AVX2 | 520 / 731 | 213 / 191 |
| 20,000 objects, cold, AVX-512 / AVX2 | 3,163 / 3,674 | 1,762 / 2,385 |

The real profile is flat: packing is 10% of it, and no other function is above 8%. A likely cause of
the difference is that these nodes idle between ticks, so that the code and the shared memory are cold
too; the VM has no counters to confirm it. The 2 s also fall in a match's first seconds, when fitting
takes 15 us.

## A wrong view change

A delta against a snapshot in flight discarded the departures before that snapshot. When the baseline
then returned to the acknowledged view, an object that had left was reported as despawned. A request now
names the acknowledged tick too.

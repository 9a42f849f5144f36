# Encoder and decoder CPU

## Problem

The whole server has 1,000 us per match tick, of which the kernel takes half. The targets were 250 us
for encoding 64 clients at ages 4 to 16, and 30 us for decoding one snapshot. A plain per-client delta
takes about 4,700 us.

All times are measured on the arena with 64 bots, on a VM whose other cores were busy. There a core
ran at 3.0 GHz and retired 11 independent additions per nanosecond, and the same binary varied by a
factor of 1.6 between runs. Stage times are `perf` samples per tick.

## Roofline

A client receives about 230 records and 170 index gaps. Appending one bit string takes 1.15 ns in a
microbenchmark, so copying alone is 400 x 1.15 ns x 64 = 30 us. Thirteen ages need about 3,000 vector
steps of 45 instructions, 12 us at the machine's peak rate, and relevance and checksums 18,000 short
ones, about 12 us. The floor is thus near 60 us.

The first estimate for the design was 120 us. It measured 720 us. The estimate had counted the
records, and not the passes over 35-word masks, the mispredicted branches or the cold lines.

## Steps

| Change | Stage | Before (us) | After (us) |
| --- | --- | --- | --- |
| List members in one branch-free loop instead of eight entries per word; merge two sections; a list of departures instead of ten masks | Gather | 412 | 246 |
| Compact sparse batches into rows before coding; parameters as broadcast operands | Packing | 112 | 64 |
| Align columns to cache lines; no look-up of fields per call | Relevance | 48 | 23 |
| The same alignment; masks loaded from memory | Checksums | 38 | 19 |
| Branch-free extrapolation of anchors, by column | Spawn values | 18 | 9 |
| Prefetch the viewer's masks while the rule runs; skip empty words without a branch | Removals and departures | 73 | 37 |
| Collect the pieces of additions before writing them | Additions | 87 | 78 |
| Compress dense types with SIMD | Updates | 60 | 46 |
| Read updates by column, with BMI2 (median per snapshot) | Decoding | 61 | 42 |
| Look up the next prefix from the bits already loaded (per snapshot) | Reading symbols | 14 | 9 |

Timed alternately, mean encode time: 631 and 526 us before the first five rows, 287 and 482 after; the
spread of the second pair is the machine's. The last SIMD step: 378, 419 and 432 before, 375, 404 and
404 after. Limited to AVX2, one run took 523 us.

## What did not work

- **Unconditional groups of eight indices per mask word**, as JSON parsers do. With under two members
  per word it wrote mostly garbage, and was the largest single cost.
- **Highway's `Compress` on 64-bit lanes.** With version 1.0.3 and GCC 12 each call copied a 2 kB table
  to the stack, and updates went from about 70 to 188 us. The code now compresses 32-bit halves, and has
  its own table for AVX2.
- **Collecting pieces for updates** as for additions: 66 us before, 70 after. It stays as the one path
  for sparse updates.
- **Clang 19, or unrolling with GCC:** 388 to 411 us and 353 to 369 us, against 357 to 374.

## Result

`codec_bench` on the synthetic trace gives 347 to 365 us and 41 to 43 us per decode on the busy
machine, which misses both targets. In the quietest runs the arena took medians of 256 us and 30 us.
About half of
encoding is the per-client gather. The next steps would be to put the flags and the age into the shared
spawn record, and to encode absolute records only for objects that enter some view.

The decoder's fuzzer ran for 10 minutes under ASan and UBSan (55,790 sessions) without a finding,
before the outlier section was added.

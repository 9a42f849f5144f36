# The encoder and the decoder, by instruction count

## Problem

Snapshots and history took 275 to 420 us of a match tick, and the goal was half of that. Applying a snapshot
took 26 to 41 us, against a bound of 30. The encoder's goal is missed: it gained about a tenth. The client's is met
unless the host is busy.

All figures are real, on a 32-core AMD EPYC (Zen 5) VM whose host shares each core with other machines. One
binary took 220 to 520 us within the hour. So stage times are `perf` samples of two binaries that share one CPU, in
`codec_bench --format arena --age 4-16 --cold-match-count 12`, and compare only within a row. Instructions are
from callgrind, which runs the AVX2 code.

## What limits the encoder

| Experiment | Result |
| --- | --- |
| The benchmark without its cache eviction | 449 against 464 us, and 494 against 503 on AVX2 |
| A scalar loop that appends bit strings, alone | 6 to 11 instructions per ns, depending on the host |
| The same kind of loop in the encoder, on a busy host | About 5 per ns, whatever the loop does |
| A load after a store whose address is late | No stall, so speculative store bypass is not disabled |
| A hardware gather | 0.6 to 0.75 ns per element, as slow as scalar loads |

Time thus follows the instruction count. A tick had 2.96 million, and no function had over 15% of them. A client
receives 240 records and 150 index gaps in about 400 pieces. The 13 ages need 32,000 coded values, at about 40
instructions per vector. The earlier roofline of 60 us assumed the machine's peak rate, and left out the
subsets and the copy of each piece.

## Encoder changes

Microseconds, before and after, for the functions concerned.

| Change | AVX-512 | AVX2 |
| --- | --- | --- |
| The radius rule on a shared 16-bit grid, with its own arithmetic only for blocks on the edge | 27 to 17 | 54 to 29 |
| Added indices without ranks, implied despawns, and gap codes in 16-bit lanes: all subsets, flags and additions | 75 to 69 | 139 to 113 |
| Pieces with their content in the highest bits: concatenation and the payload's other sections | 40 to 33 | 52 to 53 |
| Dense types packed in place: selecting rows | 19 to 11 | 23 to 14 |
| One loop per value instead of two, and no pass for the total length: packing | 51 to 50 | 77 to 78 |
| Copying records, with separate loops for one piece and for two | 33 to 44 | 35 to 45 |
| The same from the release, after copying eight pairs at a time with AVX-512, and one loop for all remainders | 29 to 33 | 29 to 38 |
| The anchors of additions tested and partitioned by vector | 16 to 11 | 16 to 12 |
| Checksums with four sums, and masked loads | 9 to 7 | 11 to 8 |
| Change ages marked per object | 4 to 4 | 8 to 5 |
| Residuals prefetched one age ahead | 9 to 6 | 9 to 6 |

Packing gained nothing: in-place batches have about 12% more rows. Copying lost: an absent second piece is no
longer zero, so a record of up to two pieces takes 14 instructions instead of 10. Both stay, because the cheaper concatenation depends on
their layout. The new format of the subsets also saves 8 bytes per snapshot, or 41 if all objects are relevant.

A tick now has 2.33 million instructions. Alternately with the previous release, in us per match tick:

| | Release | Now |
| --- | --- | --- |
| Arena, cold, AVX-512 | 348 / 242 / 223 | 261 / 220 / 194 |
| Arena, cold, AVX2 | 397 / 379 / 381 | 350 / 324 / 337 |
| Synthetic, warm, AVX-512 | 239 / 175 / 207 | 172 / 191 / 162 |
| Synthetic, warm, AVX2 | 277 / 247 / 243 | 210 / 215 / 215 |
| Arena, sharing one CPU, AVX-512 and AVX2 | 307 and 443 | 281 and 391 |
| The world of `hard_motion`, the same | 512 and 803 | 479 and 752 |
| `density.toml` with 14 matches, two clusters at once | 383 / 254 / 327 | 358 / 284 / 319 |
| The same as a share of the nodes' samples | 23.1 / 22.0 / 23.0% | 21.4 / 20.6 / 22.5% |

The rows that share a CPU include about 15 us of the benchmark's own copying. In the running server the gain is
about 5%, and within the noise of any one pair.

## What did not work in the encoder

- **Writing each record straight to the output,** without a list of pieces. It took 68 to 73 us, against 59 for
  copying and concatenating with AVX-512, and the same as before on AVX2.
- **Packing row by row in registers:** 46 against 43 us. A value is a chain of 50 cycles, and the branch for a full
  piece resolves at its end. With two vectors of rows interleaved it took 49, and 68 against 62 on AVX2.
- **Checking for a third piece once per list.** A teleport makes one, so most lists were copied twice.
- **Storing each view's mask between the payloads,** with its prefetch one client ahead: 23 us before, 35 after. A
  prefetch that misses the TLB seems to stall as a load does.
- **A bit writer of three words, passed by reference.** GCC copied it with one 16-byte load after two 8-byte stores,
  which waits for all earlier stores. That and a `std::optional` argument cost 6 us each, and showed only in
  `perf annotate`.

Rejected by estimate:

| Option | Gain | Cost |
| --- | --- | --- |
| Standbys replay their history at promotion | The history of all three replicas is 25 us, so about 16 | 128 ticks of the game per promoted match, 3 ms |
| Clients acknowledge only even ticks | About 30 us, after the cost of the longer payloads | 3.5% in bytes |
| Byte-aligned records | About 40 us | 8% in bytes |
| A log per client of each tick's additions and removals, copied into ten payloads | Up to 80 us | Anchors that do not depend on the current tick, updates at every age, and a log to rebuild after a failover. This is the one large step left |

No change to the bytes was found that costs no CPU, apart from the implied despawns. In a 50 s match the code tables
are 11 bytes and all indices 109 of 1,268; the rest are residuals near their entropy.

## The client

A snapshot took 272,000 instructions on AVX2, but removing 8% of them changed nothing: a client waits for memory. It
overwrites a cold world of 65 kB, and reads and writes 13 kB of packed views.

| Change | By itself | Outcome |
| --- | --- | --- |
| Records are read before the baseline is unpacked, and each issues six prefetches | Median 46.3 to 44.5 us, and 44.6 to 42.4 on AVX2, on a busy host | Kept |
| A view starts from the newest view's formats instead of the baseline's, and columns share their word's spare bits | Fitting 0.5 to 0.1 us; packing 36,000 to 31,000 instructions | Kept |
| Motions without acceleration skip the mask of free slots | 9,900 to 7,900 instructions | Kept |
| One load of the input per record instead of per symbol | Symbols 7.0 to 7.6 us: the load is then in the chain | Dropped |
| Prefetches also while reading subsets and flags | 39.4 against 39.6 us | Dropped |

Medians of `client_bench 10`, alternately, with no other load in the VM:

| us | Release | Now |
| --- | --- | --- |
| AVX-512 | 29.6 / 36.2 / 25.9 | 25.2 / 29.3 / 22.4 |
| AVX2 | 31.1 / 31.4 / 30.4 | 28.4 / 28.8 / 28.4 |
| Shared workspace | 25.3 / 23.2 / 21.0 | 23.0 / 21.3 / 19.4 |

While the host was busy, an earlier series gave 42 against 39, and 48 against 45 on AVX2. The heap per client grew from
1.6 to 1.8 MiB, for the records that wait.

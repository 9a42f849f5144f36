# The cost of a client, and of a bot

## Problem

Applying a snapshot should take at most 30 us, and took 36 to 55. A scenario's bot cost about 100 us per
frame and 3.4 MB, so the bots of `density.toml` took most of the machine, and bots limited the size of the
runs on real clusters. The goal for a bot was 35 us.

All figures are real, on a 32-core AMD EPYC (Zen 5) VM without hardware counters. The host changes the
speed of a core by up to a factor of two from one second to the next, also while the VM is idle. Stage
times are `perf` samples. A bot's time is its thread's run time from `/proc` over its nominal frames, in
`density.toml` without the fault and with enough nodes for 60 snapshots/s.

The first profile, with 1,536 bots, had no single cause. In us per frame: symbols 10.5, other parsing and
applying of records 22, copying and advancing worlds 16, the two hashes 7.5, prediction 9, the kernel 29,
and about 28 in functions of a few instructions that waited for memory. Each frame read one cold world
of 90 kB and overwrote another.

## Result

0.1.0 and this version, alternately, three times each:

| | 0.1.0 | Now |
| --- | --- | --- |
| Applying a snapshot, median in `client_bench 10`, us | 41.7 / 55.2 / 49.7 | 30.1 / 33.2 / 26.3 |
| The same on AVX2 | | 27.7 / 40.7 / 30.6 |
| The same in a shared workspace | | 28.9 / 28.0 / 19.1 |
| Heap per client, MiB | 3.26 | 1.60, or 0.87 shared |
| A bot's frame, 2,560 bots on 22 threads, us | 109 / 93 / 97 | 66 / 66 / 58 |
| Resident memory of those bots, GB | 8.7 | 2.2 |

An earlier series of `client_bench` gave 44.5 / 40.0 / 35.5 against 27.5 / 36.5 / 31.1, and 26.0 / 45.2 /
30.7 on AVX2. So a snapshot meets its 30 us only while the host is quiet, and a bot misses its goal. The
bots of 0.1.0 skipped frames in those runs, so their figures are lower bounds.

## Each step

| Change | Stage | Before (us) | After (us) |
| --- | --- | --- | --- |
| Packed views, and one workspace per bot thread | A bot's frame, 1,536 bots | 127 | 113 |
| Prefetching, a socket read per link delay, and fewer wake-ups, together | The same | 113 | 91 |
| Several columns per packed word | Packing and unpacking | 9 | about 5 |
| Symbols from a table per shape and scale, read in batches without a bounds check | Symbols | 12.3 | 6.6 |
| Subsets by a mask of ranks and `pdep` | Subsets | 3.9 | 1.4 |
| Additions by column, flags without a branch, updates with SIMD | Applying records | 7.1 | 3.8 |
| Changing the codebook in place, with an undo copy | Tables | 0.4 | 0.3 |
| One mix per word, without server-only columns | Checksum | 1.6 | 1.3 |
| The checker's hash in one pass, with the same values | Content hash | 3.7 | 2.1 to 2.8 |
| Keeping the views of the interpolation delay unpacked | `interpolate`, mean | 3.9 | 0.8 |

The first two rows are single runs, of which the very first had 27 threads and the others 24. The other
rows are from single profiles.

**Packed views.** A view is stored as its live objects only, with each column as a bit field from a base:
13 kB instead of 90. A bot's frame now reads 13 kB and writes 13 kB of views from memory, and works in a
world that its thread shares. The first version gave each column 0, 1, 2 or 4 bytes and found the range
in a pass of its own; trying the baseline's formats first did not make it faster (4.5 us of packing, then
5.3 on a busier machine). Its cost was the compress and the narrowing of every column, so columns now share
a word, and one compress moves three of them. The commit "Pack the columns of an object as bit fields of
shared words" replaces it.

A client with its own workspace must still write a cold world of 65 kB, which takes 5.1 to 5.9 us in a
microbenchmark whether it is prefetched, cleared by `rep stosb` or just written. For such a client packing
mostly saves memory.

**Prefetching.** Two runs could not resolve a microsecond, so one run switched each prefetch on or off at
random for each frame, and compared the means of 45,000 frames. The gains, in us:

| Prefetch | Own workspace | Shared | Kept |
| --- | --- | --- | --- |
| The code tables of the payload's age | 2.5 | 3.3 | Yes |
| The connection, the inputs and the view index | 0.8 | 1.4 | Yes |
| The scratch memory | 0.9 | | Yes |
| The world to decode into | 0.8 | | Yes |
| The packed baseline | -0.2 | 0.7 | Yes |
| The storage of the new view; the predicted world | 0.3 each | 0.3 each | Yes |
| The player's own projectiles | 0.1 | 0.0 | No |
| Outlier tables, whole symbol tables, column plans, the workspace's header | at most 0.4 | 0.0 | No |

The processor finds streams by itself; only chains of pointers gain. GCC also removes every call of a
function that does nothing but prefetch, unless it has an empty `asm volatile`.

**Sockets.** The link model delays a datagram from its kernel timestamp, so a bot need not read its
socket again until the link's least delay has passed. A simulated `failover.toml` gave the same report,
byte for byte, before and after. Frames now wait up to 500 us for the wake-up of a send, and the least
sleep is 250 us instead of 100: 0.45 wake-ups per frame instead of 0.8.

## What did not work

- **Huge pages for the bot threads' heaps**, by `madvise`: 94.8 / 93.9 to 88.2 / 88.8 us on 24 threads, and
  67.9 / 65.9 to 65.5 / 66.5 on 8. Each first touch stopped a thread for milliseconds, and the p99 of the
  send delay, warm-up included, rose from under 1 ms to between 5 and 9. `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`
  obtained no huge page at all.
- **Fewer, busier threads** do gain: the same figures show 94 us on 24 threads and 67 on 8. But a fixed
  higher count of bots per thread would overload the threads of a heavier game, and the runs that matter
  fill their cores anyway (64.6 us on 20 threads and 66.7 on 15, with 3,072 bots). It stays at 48.

## Does the scheduling bias view lag?

On a link without loss or jitter the ideal sender's lag is uniform over one tick, with a mean of 8.36 ms,
and it is sampled at the same frames as the real lag. With 2,560 bots it had a mean of 8.25 ms, a p99.9 of
16.68 and a maximum of 16.69. A bot's phase wanders slowly, so the error of that mean is about 0.07 ms.
Sends were 0.07 ms late at the median and 0.3 ms at p99. Neither is a bias that the tail would show.

Saturation was invisible, though. Sends have priority and stayed on time, while the bots skipped frames
and sent fewer inputs, which eases the servers' load. A skipped frame now counts in `bot_send_delay_ms`.
It at once showed stalls of 20 ms, which came from the measuring script: reading `smaps_rollup` of the
runner blocks its threads.

## What is left

With 3,072 bots, in us per frame under the profiler: decoding 30, the kernel 14, prediction 7, the content
hash 3, and 20 in over a hundred functions. The symbols are the largest item, at 7.4. Each waits seven
cycles for the length of the one before it, so only a format with two streams or fixed widths would be
much faster, and fixed widths cost bytes.

## With the chunk stream

A snapshot now takes about twice the time of 0.4.0's: 73 against 36 us at the median, with both running at once on a busy host. About 40% of it is
`read_residuals`, which needs two dependent divisions for most values. Nothing else has more than a sixth: unpacking takes about that, and
the rest is spread over chunks, the direct section and prediction, and is mostly cache misses.

These changes were measured only together, because each is below the noise:

- Only the direct and private columns of the baseline are unpacked, into one reused world.
- A client unfolds only the end of a block that it lacks, and the window's solver allocates nothing per equation.
- The log is searched from its end. Prefetching the world that is unpacked into gained nothing, and was removed.

| Real, before and after | Before | After |
| --- | --- | --- |
| Applying a snapshot, both at once on one core, median in us | 72.1 / 55.9 / 58.2 | 71.4 / 54.9 / 57.0 |
| The same in a shared workspace | 51.6 | 50.7 |
| In a shared workspace, on separate cores | 56.1 / 59.4 / 59.8 | 47.8 / 47.9 / 48.9 |
| With its own workspace, on separate cores | 57.9 / 61.1 / 64.0 | 49.2 / 61.0 / 67.7 |
| A bot's frame, 95% light bots, 128 per thread, us | 21.3 / 22.1 | 21.6 / 21.8 |

**The light bots did not get faster.** In a profile with 256 bots per thread, 29% is the kernel, and about 15% is the decoding of the 5% that are not light.
No other function has more than 5%.

**Bots keep their own sockets** instead of `UdpClient`'s transport; this was decided from the code, and not measured. The link model needs the kernel's
receive times, which also let a bot read once per link delay, in one call. The portable socket has no such times, so it would take two calls in every frame.

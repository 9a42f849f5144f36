# Huge pages for the heap

**Problem.** A worker with twelve matches cycles through about 100 MiB, and the functions that wait for memory were
spread over the whole [profile](tick-cost-density.md). [An earlier round](tick-cost.md) had tried huge pages twice, found no gain
in the total, and concluded that cache misses were not the common cause. But its totals varied by more than 100 us from run to run.

All figures are real, from a 32-core AMD EPYC (Zen 5) VM with other load. Its kernel gives huge pages only on request
(`madvise`), as Ubuntu's does.

## What a TLB miss costs

A chain of dependent loads, one in each page of 4 KiB, in random order:

| Memory | Small pages, ns per load | Huge pages |
| --- | --- | --- |
| 12 MiB | 11.5 | 8.2 |
| 31 MiB | 47.6 | 18.0 |
| 117 MiB | 322 | 188 |

So at a worker's size, the page walk adds 130 ns to a miss. A prefetch that misses the TLB waits for the walk too.

## Options

| Option | Result | Outcome |
| --- | --- | --- |
| `GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, with a top pad of 64 MiB and an mmap threshold of 32 MiB | 1,345 to 1,171 us per match tick, in two clusters at once on separate cores. About 60 us of that is in the functions that wait for memory, and the rest may be the cores | Not kept. It needs an environment variable, the pad stops the heap from shrinking, and the worker itself waits for each new huge page |
| jemalloc with `thp:always` | 1,322 against 1,070 for the tunables, by the same method. The kernel's receive thread, which no allocator affects, also differed by half | Not kept. No gain was visible, and it would replace the allocator of the studio's program |
| A thread converts resident ranges with `MADV_COLLAPSE` | See below | **Kept** (56ed532) |
| The program's code on huge pages too | User time 984 to 963 us, and 954 to 978, on shared cores | Not kept |

The first run of the tunables was the reason to build the third option, and it promised 170 us. That was a wrong guess: two
clusters on separate cores differ by 15% by themselves. `glibc.malloc.hugetlb=1` alone probably did nothing in the earlier
round, because glibc grows a thread's heap in small steps and does not advise those.

## The gain

`density` with AF_XDP, in us per match tick, from one profile before and one after:

| Function | Before | After |
| --- | --- | --- |
| `Session::prefetch` | 28.7 | 13.1 |
| `MaskCache::select_objects` | 15.6 | 8.7 |
| `UpdateQueue::encode_tick` | 14.3 | 8.9 |
| `SessionTable::fill_frame` | 12.2 | 9.1 |
| `GcmCipher::prefetch` | 10.2 | 4.0 |
| `Session::prefetch_for_receive` | 6.5 | 4.3 |

These six gain 39 us, although the functions that only compute were 5 to 25% slower in the second profile. With both builds on the same
three cores at the same time, five of them gained 46 us. Memory rises by 0.3 MiB per match.

## Costs

- **A conversion stops the threads that touch its range.** A thread that polled the range stopped for 1.0 to 1.5 ms, and for up to 5.6 ms
  when both shared one core. This happens once per 2 MiB that the heap grows.
- **A conversion takes 1.6 ms of CPU time on this VM, and 10 ms if the host has not backed the huge page yet.** Most of that is outside
  the lock. In a page fault the worker would have waited for all of it, which is why the heap is not simply advised. The thread pauses for 16 times
  its CPU time after each.
- **At the normal priority, conversions caused most late ticks of a pinned node** in `peak_failover`. The thread now has a niceness of 8 (ad9b0e9), and no lower
  priority, because a worker would wait for it if it were preempted with the lock. While the pause followed the elapsed time, that niceness also lengthened the pauses:
  after 8 s on saturated cores, three nodes had converted 18, 20 and 34 MiB, against 36 to 38.
- **`malloc_trim` splits every huge page that has a free small page.** [The soak test](soak.md) had added a trim every 10 s. It now happens only
  while a quarter of the heap is free. The heaps of that test were 33 to 44% free, so they should still be trimmed; the test was not repeated.
  In that state only ranges without a free page are converted, or each trim would undo the conversions.
- AF_XDP pins its frames, so they are advised before they are registered.

`MADV_COLLAPSE` needs Linux 6.1, and ignores the setting `never`. On an older kernel the call fails, and nothing else changes.

Nine minutes of `soak_bench` at d9cd807, with 4,372 matches, kept the three nodes that never restart between 34 and 38 MiB, without a trend. The hour-long run
in `docs/scale.md` predates huge pages, and had 31 MiB.

## The code

Trivial functions that run once per tick take 0.4 to 1.4 us each in a profile, which suggested misses of the instruction TLB. Each
cell is the change in CPU time of one run of [two clusters on the same core](game-round-trip.md#method) (real; Zen 5, Linux 7.3).

| Code of the executable | Compared with | Change |
| --- | --- | --- |
| An anonymous copy on huge pages | The same on small pages | -3.3, -2.3, -3.6% |
| The same | The page cache, which the three nodes of that core share | +2.6, +2.8, +4.5, +3.8% |
| The page cache's huge pages: `-z max-page-size=0x200000` and `MADV_COLLAPSE` (a22cc082, removed again) | The same file with `MADV_NOHUGEPAGE` | -0.3, +0.8, 0.0, -1.3% |

The third variant was landed on the strength of the first row, which was a wrong inference. Its `FilePmdMapped` was 8 MiB, but it gained
nothing. The probable reason is that a page cache that can supply huge pages already holds the code in contiguous memory. The anonymous
copy may gain 3% on a kernel with small pages in its cache, but it hides the game's symbols from `perf`, so it was not landed.

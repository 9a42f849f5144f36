# Twelve matches per core: the fifth round

**Problem.** `density` allows 1,000 us per match tick. [The last round](tick-cost-0.3.md) left a roofline, and
[AF_XDP](af-xdp.md) reached 1,278 us. This round attacked each part of that roofline. **The bound is still missed.**
A snapshot now costs 5 to 9% less. With AF_XDP a match tick takes 1,225 to 1,332 us, and the unchanged scenario takes 1,322 to 1,351 us and sends 53 to 55
snapshots/s. Neither holds 100 ms of view lag. Ten matches per core hold the full rate.

## Method

All figures are real. Profiles are 4 s of `perf record -g -e cpu-clock -F 3000` on the nodes' cores, on a Zen 5 VM that was also compiling.
Functions that only compute differed by up to 25% between two profiles of it, so a change is judged by the functions that it touches.

Two clusters on separate cores of that VM differed by 15% with nothing changed that could explain it. So two builds that were compared
ran as two clusters of three nodes on the *same* three cores, with 12 matches each, and the samples were split by process. Their user time then
agrees within about 25 us. That costs about 1,800 us per match tick, because the workers evict each other's caches, and so overstates the gains
by about half. The encoder was compared with two `codec_bench` processes on one core.

## Each change by itself

| Change | Functions | Before, us | After, us | Outcome |
| --- | --- | --- | --- | --- |
| [Huge pages for the heap](huge-pages.md) (56ed532) | Six that wait for memory, in `density` | 87 | 48 | Kept |
| AF_XDP frames are prefetched two ahead, and summed with vectors while they are cached (6bae95d) | Headers, checksum, shard copy, `add_datagram` and the cipher, on shared cores | 107 | 64 | Kept |
| Short sums are inline, and the last vector overlaps (d335be7) | Checksums, in `density` | 11 | 5 | Kept |
| The socket path prefetches its send buffer (20a45be) | The cipher's first load had a quarter of its samples there. With AF_XDP, prefetching took that from 15% to 1% | | | Kept; not measured by itself |
| Taking inputs loads a quarter of a session, and a send does not copy its plan (e4cda62) | The passes over sessions, in `density` | 39 | 32 | Kept. Half of the misses only moved to the next pass |
| Quartiles by bisection instead of `std::nth_element` (b8c7291) | Fitting, in the first 400 ticks of a match | 10.0 | 2.3 | Kept; the same bytes |
| The changes of the code tables are listed once per baseline age (b8c7291) | The same run | 5.3 | 1.6 | Kept |
| Fractional motion is predicted with vectors (386404c) | `subtract_motion` in the Box2D example, from two separate runs. The arena has no such motion | 214 | 13 | Kept |
| Link-time optimization, `-fno-plt`, and no `rep stos` for short blocks | All user time, on shared cores | 955 / 886 | 938 / 855 | Dropped: 1 to 2% of a tick, for a slow link of every program |
| jemalloc; the program's code on huge pages | See [huge-pages.md](huge-pages.md) | | | Dropped |
| The fitter's histogram from float exponents, so that it vectorizes | `fit_prefix_code` | 10.8 | 12.2 | Dropped |
| The next client's masks and each addition's record are prefetched | The whole benchmark, AVX-512 / AVX2 | 305 / 354 | 305 / 356 | Dropped |

In the second row, the cipher looked slow, but waited for the copy before it. Its first instruction loads the nonce with a mask, which cannot be
forwarded from the store buffer, so it waits until all earlier stores have reached the cache.

The scenarios `hard_motion`, `full_world`, `on_screen`, `byte_cap` and `stale_baselines` were profiled too, and so were 8 and 128 players,
20,000 objects, independent loss and 600 events a second. No function of Tickwire has over 4% of the tick in any of them.

## What the link costs

With an XDP program, veth copies each packet that it receives, and frees the original. The original belongs to a bot's socket on another core, so
the node pays for several cache misses per packet that a NIC's driver never sees. 1c16c79 put a relay into the players' namespace, which made that copy on
the players' cores and handed the node an XDP frame. The node's receive thread fell from 174 and 190 us in two profiles to 63, and whole runs are in the next table.

7717b51 removes the relay. No server gains from it, the figures would no longer compare with earlier ones, and it does not reach the bound either.

## Before and after this round

`density` with `duration_s=12`, alternately, on a family 25 VM (AVX2) that ran nothing else. During the first two rounds its cores waited 20 to 110 s per
round for the host, and during the third 0.3 s. A saturated worker lowers the snapshot rate, so read both columns together.

| Path | Build | us per match tick | Mean snapshots/s | View lag p99.9, ms |
| --- | --- | --- | --- | --- |
| Sockets, loopback | 2ca37d4 | 1,433 / 1,436 / 1,329 | 49.6 / 48.3 / 54.2 | 121.0 / 120.8 / 114.5 |
| | d335be7 | 1,417 / 1,416 / 1,301 | 51.5 / 51.4 / 58.2 | 118.5 / 118.4 / 104.8 |
| AF_XDP, veth | 2ca37d4 | 1,427 / 1,426 / 1,296 | 50.0 / 51.4 / 57.3 | 118.6 / 117.7 / 107.6 |
| | d335be7 | 1,402 / 1,408 / 1,238 | 53.9 / 54.3 / 58.6 | 115.2 / 113.7 / 105.7 |
| AF_XDP, veth with the relay | d335be7 | 1,386 / 1,382 / 1,132 | 54.9 / 57.7 / 59.7 | 110.7 / 106.0 / 98.8 |

Per snapshot sent, the round gained 5 to 9%. d335be7 also has the other changes of that half hour.

## This version against the earlier ones

c23c130, alternately with the two releases, on another family 25 VM. Its cores waited 163, 112 and 69 s for the host in the three rounds, of about 1,600 s that they ran.
No run had a violation. The first table is `density` with 20 matches, `warmup_s=5`, `match.start_spread_s=2` and `duration_s=8`.

| Build | us per match tick | Mean snapshots/s | View lag p99.9, ms | kbit/s per player | MiB per match |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 (82e5896) | 2,421 / 2,521 / 2,674 | 60.0 / 60.0 / 53.9 | 100.9 / 98.8 / 110.6 | 679 / 681 / 624 | 11.7 |
| 0.2.0 (44952ff) | 1,957 / 1,659 / 1,594 | 60.0 / 60.0 / 60.0 | 96.9 / 98.6 / 99.4 | 692 / 677 / 674 | 11.7 |
| c23c130 | 1,857 / 1,455 / 1,592 | 60.0 / 60.0 / 60.0 | 98.7 / 98.4 / 97.8 | 660 / 657 / 659 | 13.2 |

This version takes 23 to 42% less than 0.1.0. Against 44952ff the pairs give 5, 12 and 0%, which is within the spread of one build. Before this round it had taken
[5% more](tick-cost-0.3.md) at light load. In the same rounds, `density` at its full length gave:

| Path | us per match tick | Snapshots/s, mean | Median | View lag p99.9, ms | Failover gap p99, ms |
| --- | --- | --- | --- | --- | --- |
| Bounds | 1,000 | | 59 | 100 | 250 |
| Unchanged: sockets, loopback | 1,351 / 1,322 / 1,338 | 54.6 / 52.5 / 54.8 | 55 / 53 / 56 | 110.5 / 115.3 / 110.4 | 199 / 196 / 216 |
| `--set link.mtu=1500 --af-xdp` | 1,327 / 1,332 / 1,225 | 56.2 / 58.5 / 59.0 | 59 / 60 / 60 | 111.4 / 103.9 / 102.5 | 277 / 201 / 169 |

The last row is no better than [the 1,278 us](af-xdp.md) that were measured on another VM before this round. Only runs that alternate on one VM compare.

## What stands between this path and 1,000 us

One profile of `density` with AF_XDP at the full snapshot rate, in us per match tick. It was taken with the relay, because the Zen 5 VM held the full rate only
then; the first row is from a profile without it.

| Part | us | Why it stays |
| --- | --- | --- |
| Copying and freeing the bots' packets, without the relay | 110 | It is veth's. A NIC has no such work |
| The rest of the receive thread | 63 | A wake-up every millisecond, and the copy into the socket's frames |
| `sendto`, and freeing its buffers | 191 | Copy mode allocates and clears 2 KiB for each of 89 datagrams. Those lines were last read by a bot's core. Only zero-copy mode avoids it, and veth has none |
| Replication's system calls | 73 | Two frames and two acknowledgements, each with a wake-up |
| Journal thread | 42 | |
| Other kernel time | 27 | |
| Snapshots, history and relevance | 335 | 15,000 records and 10,000 gaps are coded to the bit. The largest function has 20 us, and prefetching gains nothing more |
| Sessions and transport | 133 | About 40 us wait for memory. The rest is in over 40 functions of at most 8 us |
| The game, frames, hash and rewind, three times | 113 | |
| Replication and scheduling | 61 | No function has over 3 us |
| Cipher | 40 | See below |
| Copies, libraries, AF_XDP's own code, etcd's client | 72 | 25 us are the copy of the world before each step |
| Total | 1,260 | A whole run adds about 60 for etcd and the failover |

The kernel takes 506 us, and the first three rows, 364 us, are mostly the price of a virtual link. For the bound to hold on this link, user time would have to fall
from 754 to about 430 us. This round found no step of more than 50 us in it. With a zero-copy NIC, the first and third rows would shrink to the driver's work, which
gives about 1,050 us for a whole run (**extrapolated**; no NIC was measured). Twenty matches per core need 830 us, and are out of reach.

With sockets on loopback the kernel takes 594 us at 50 snapshots/s. Its largest function has 35 us, and queues a datagram at a bot's socket.

**The cipher** is the largest single function in most profiles. intel-ipsec-mb 1.3 has 96 KB of unrolled code per direction, and takes 142 ns for a fixed
size in a loop, 207 for varying sizes, and 340 in a worker. On AVX2 it does not use VAES, and takes 489 ns for varying sizes. Each call also writes a global error variable, which
costs 40 to 140 ns with four threads that do nothing else. A compact AES-GCM of our own might save 20 us. It was not built: that is no reason to give up a
reviewed implementation.

## Wrong guesses

- That huge pages would save 170 us, as the first comparison said. They save 40 to 50.
- That the code's own TLB misses matter, because the first eight bytes of functions have 36 us of samples. Neither huge pages for the code nor link-time optimization found much of that.
- That a node with four workers would show contention between them. Its profile has the same functions as a single worker's, each slower, and more wake-ups. The machine was too busy for figures.

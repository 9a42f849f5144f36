# The cost of a match tick

The target is 1,000 us per match tick for all three replicas, which is 12 matches per core. The result
is about 2,000 us and 5 matches per core. This entry has the profile, what was tried, and what is left.

All figures are real, from `density.toml`, on otherwise idle 32-core AMD EPYC VMs unless marked.

## The baseline

`v0.1.0` is commit 82e5896. `first_match` passed on seeds 11, 1 and 2 a few commits before it, on a
busy machine: view lag p99 74.0, 73.5 and 73.3 ms, p99.9 97.2, 98.0 and 96.4 ms, a median failover gap
of 118, 111 and 117 ms, about 690 kbit/s per player, and no violation. The tagged commit itself does not
pass the linter, and one test of a later feature fails in it.

Against commit aa88955, alternately, with 16 matches (family 25, AVX2):

| | us per match tick | view lag p99.9, ms |
| --- | --- | --- |
| `v0.1.0` | 2,640 / 2,851 / 2,438 | 100.7 / 99.2 / 98.4 |
| aa88955 | 1,968 / 2,370 / 2,020 | 100.0 / 99.2 / 99.0 |

The second pair ran while the host was taking time from the VM.

## Profile

24 matches on four cores, at 49 to 53 snapshots/s, on an AVX2 machine, from 4 s of `perf` samples in each
of three runs. It predates the last codec and hash changes. The roofline is the stage alone with warm
caches, on Zen 5.

| Stage | us per match tick | Roofline, us |
| --- | --- | --- |
| Encode and gather | 720 to 770 | 256 at best in `codec_bench` |
| Send, with the receiver's share of loopback | 420 to 470 | 357 |
| Sessions, and codec functions that the profile could not tell from them | 190 to 220 | |
| Journal thread | 110 to 140 | |
| Receive | 105 to 120 | 28 |
| The game, three times | 100 to 115 | 59 |
| Wake-ups and other kernel time | 95 to 115 | |
| Encrypt and decrypt | 75 to 90 | about 25 |
| Frames, hash, rewind, three times | 65 to 75 | |
| History, three times | 60 to 75 | 27 |
| Relevance | 60 to 65 | |
| Copies | about 40 | |
| Replication and the worker's scheduling | about 35 | |

Parity is not sent on this link. Every stage with a roofline is 1.2 to 4 times above it. A worker
returns to a match after 16 ms of other matches, and the bots, which take about 20 cores at 48 matches,
share its last-level cache. That suggests cache misses as the common cause; the VMs have no hardware
counters to confirm it.

## What was tried

| Change | By itself | Outcome |
| --- | --- | --- |
| Records shared between clients, SIMD relevance | 12,000 to 3,600 us, busy machine | Kept; [encoder-cpu.md](encoder-cpu.md) |
| Direct I/O and spaced commits for the journal, GRO on the bots, a faster arena | 1,505 to 1,451 us at 48 matches, together (1,672 / 1,505 / 1,501 against 1,535 / 1,451 / 1,351) | Kept; [journal-sync.md](journal-sync.md) |
| intel-ipsec-mb instead of OpenSSL | 774 to 121 ns per 700 bytes | Kept; [cipher-and-keys.md](cipher-and-keys.md) |
| io_uring; connected sockets | no gain; 8% of the send, but no batched receive | Dropped; [worker-loop.md](worker-loop.md) |
| Holding a tick for up to 1.5 ms so that its events share the snapshot's datagram | Not measured by itself. It saves 64 datagrams in the 28% of ticks with an event, if the fsync is quick | Kept. At high density commits are spaced, and it switches itself off |
| A standby simulates four frames at a time, for warm caches | 2,401 / 2,419 / 2,242 to 2,120 / 2,203 / 2,120 us | Not on main: a handover waits for the successor's simulation, and the experiment did not handle that |
| Transparent huge pages set to `always` | 2,401 / 2,419 / 2,242 to 2,281 / 2,198 / 2,215 us | A setting of the machine; the product does not depend on it |
| Both of those, at 48 matches | 1,599 / 1,509 / 1,493 us, still at 20 snapshots/s | |

The batched and huge-page runs had no profiler attached and the base runs had, so their gains are upper
bounds.

## Wrong guesses

- That the 3,600 us of the busy machine would be about 1,600 on an idle one. They were 2,300: the
  scenario's own bots are most of the disturbance.
- That `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` tests huge pages. Two alternating pairs gave 2,447 to 2,192
  and 2,128 to 2,495 us, which is noise.

## What is left

The kernel and cipher take about 800 us here, so 1,000 us needs the rest to fall from 1,200 to 200. In
order of size: the AVX2 path of the gather and the packing, which is far behind the AVX-512 one; batched
standbys; an urgent fsync on two replicas instead of three; fewer bytes touched by the bots.

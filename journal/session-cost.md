# The cost of sessions and sockets

**Problem.** Sessions, the cipher, the worker's loop and the kernel's packet path took about half of a match tick, and the whole
tick was slower than release 0.4.0's. The aim was to remove 150 us from this part. **About 20 us were removed.** Three quarters of
the part are kernel time, which no socket option or call shape lowered.

## Method

All figures are real, in us per match tick, from a Zen 5 VM that was also compiling. Clusters ran `peak_failover` with 95% light
bots and without its fault. One build varied by 25% between runs, so there were two methods:

- *Two builds* ran as two clusters of two nodes on the same two cores, and `perf` samples were split by process. That resolves
  about 5 us in one stage, and overstates all stages by about a fifth.
- *One process* switched between variants several times a second, and timed the affected loops. That resolves about 1 us.

## Where the time goes

9f4e6aed, with three pinned nodes and eight matches on each. The whole tick took 1,475 us under the profiler.

| Stage | us | Floor | From |
| --- | --- | --- | --- |
| Kernel: 64 messages to clients; their delivery on loopback | 221; 146 | 277 for both | `udp_send_bench` |
| Kernel: 57 datagrams from clients | 61 | 28 | [tick-cost.md](tick-cost.md) |
| Kernel: about four messages between workers, sent; received | 68; 15 | | 15 us of the first free the clients' buffers |
| Kernel: waits, timers and the switch to the game | 32 | | |
| Sessions and inputs | 114 | 46 | Estimated |
| Cipher | 29 | 18 | `transport_bench` |
| Worker loop and peer link; socket wrappers | 15; 9 | | |
| Copies of the payload from the encoder to the socket | 4 | | The other 25 us of `memmove` are in the history, frames and encoder |

A cold cache line costs 160 ns alone, 3.3 ns in a batch of prefetches, and 2 ns in a sequential one. A client takes about 7,000
instructions per tick apart from the cipher (`callgrind`), and of Tickwire's functions only `read_input_block` has more than 400. The first client of the
receive and send loops takes 5 us, because the code is cold, and each later one 0.7 us.

## What was kept

Each row is from the functions that the change affects, before and after, by the first method unless it says otherwise.

| Change | Before | After |
| --- | --- | --- |
| Clients with the same unacknowledged events share one encoded block (`EventBlockCache`) | 6.3 | 4.3 |
| The same at 600 events per second: all of sessions, in two runs that also changed their layout | 124 / 236 | 93 / 196 |
| One lookup per datagram, in a table with a load factor of 0.2 (two profiles in turn) | 3.8 | 1.9 |
| Inputs are decoded without clearing unused coders, and wrap without a branch (two profiles in turn) | 8.3 | 3.3 |
| Messages and plans are built in place, transfer times round without a branch, and small functions are inline | | About 3 less; only the remainder of the total |
| A standby searches its event log every eighth tick, and reads its sessions only after a probe | 5.4 | 2.3 |
| The hints prefetch their four fields | 6.0 | 4.8 |
| Control messages are read in one pass, and a reassembler grows on demand (two profiles in turn) | 4.5 | 1.5 |
| A standby sends no report of an fsync to a highly loaded primary: messages between two workers per tick | 2.20 | 2.05 |

The last row saves about 6 us with two standbys (extrapolated from 20 us per message). Event lag p99 was 92.4 to 92.8 ms without it and
92.6 to 93.2 with it, in three alternating runs of four nodes. A report can be lost anyway, so no rule depends on it.

| Sessions, cipher, loop and socket wrappers | 9f4e6aed | 96d5355b |
| --- | --- | --- |
| 64 players | 184 / 199 / 188 | 164 / 172 / 176 |
| 128 players | 375 / 440 | 300 / 390 |
| 8 players and 130 objects | 70 / 57 | 64 / 51 |

## What failed

| Attempt | Result |
| --- | --- |
| Every datagram as a GSO message, so that the kernel uses page fragments instead of clearing 2 KiB | 4.94 us per message without, 5.05 with a control message, and 4.93 with the socket option |
| One `sendto` per client, without `msghdr` | 5.22 against 4.94 us per message |
| `sendmmsg` after every 16 clients, so that the buffer stays cached | 372 / 372 us for the send loop and the kernel, against 366 / 370 |
| `prefetchw` for the send buffer | 369 / 373, against the same |
| Prefetch distances of 8 and 4, or 2 and 1, instead of 5 and 2 | Within 2 us in each loop. Without the first step the three loops take 83 us more, and without the second 49 |
| Queue a match's datagrams until its tick, so that receiving and the frame load a session once | 45 against 50 us for receiving, the frame and the hints. It moves 28 us onto the path from tick to snapshot, and queues unauthenticated datagrams |
| Prefetch whole sessions for the frame, for the hints and the plan to reuse | No gain: the later passes took as long |
| No read of the peer socket within 100 us of the last | One empty call less per tick, which is 1 us |
| The whole program with `-flto -fno-semantic-interposition -fno-plt` | 1,954 / 1,704 against 1,980 / 1,732, nearly all of it in sessions. After the changes above, LTO of sessions and transport gained 7 to 9 us. Every test program would need a slow link |
| `-O2` instead of `-O3` | User time 1% and 2% higher |
| Code and constants on anonymous huge pages | No gain in four runs, as in [huge-pages.md](huge-pages.md). Function ordering aims at the same misses, so it was not built |

## Wrong guesses

- That the payload's three copies mattered. They take 4 us.
- That sessions mostly wait for memory, so that fewer passes would halve them. The prototype with one pass less gained 5 us, and
  planning was no faster on sessions that had just been loaded.
- That a loop over sessions without a dependency overlaps its own misses. With branchless varints and no prefetch, the hints took
  167 ns per session, which is one whole miss each.

## What stands in the way

- **The kernel takes 5 us per message whatever its size,** in over a hundred functions, and each client needs one message per tick. About two fifths
  are the delivery to the bots' sockets, which a server with a NIC does not pay. Only [AF_XDP](af-xdp.md) changes this part.
- **Sessions are 7,000 instructions of policy, estimation and parsing.** A separate path for steady links might halve them and
  save 30 us (estimated), but would be a second implementation of the send policy.
- **A message between workers costs about 20 us,** with its wake-up and cold code. Two of the four per tick are acknowledgements. Waiting
  for only one standby's would add view lag whenever that worker is busy.

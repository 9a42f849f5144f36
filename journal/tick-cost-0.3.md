# The cost of a match tick after the new send policy

**Problem.** With state frames, path MTU discovery and the new send and capacity policies, ten full matches on four workers
cost 2,100 us per match tick on real machines, and 44952ff cost 1,920 in the same hour. A full worker costs about 1,300, and the
target is 1,000. [tick-cost.md](tick-cost.md) has the three earlier rounds.

## Method

All figures are real, from a 32-core AMD EPYC (Zen 5) VM that was also compiling, at a load average of 25 to 120. The same build
took 1,600 to 2,900 us within half an hour. So the builds of one table column ran at the same time, each as its own cluster;
compare only within a column. Differences under about 40 us are noise.

- *Light* is `density.toml` without its kill, on three unpinned one-worker nodes with 6 or 7 matches, for 8 s. That is about the
  customer's 2.5 matches per worker, but each worker has a journal thread of its own, so fewer commits merge.
- *Full* is the same on three pinned nodes with 21 matches. These ran one after the other.
- Profiles are 4 s of `perf record -g -e cpu-clock -F 2000` on the nodes. Kernel samples are grouped by system call, and
  the others by source directory.

## The regression: snapshots had stopped using GSO

The new version cost 11 to 14% more than 44952ff at light load. The first profiles blamed the sessions and state frames, and
showed `sendmmsg` from 30 us lower to 190 higher, which looked like noise. Counting the messages in each `sendmmsg` call showed the cause:

| Per match tick, to clients | Messages | With GSO | To the same client as the previous message |
| --- | --- | --- | --- |
| 44952ff | 69.5 | 36.5 | 0.0 |
| 7a9eebc with ca6c6c6 | 97.0 | 1.2 | 32.2 |
| And 3f5e099 | 64.9 | 33.2 | 0.4 |
| The same at an MTU of 1,500 | 64.4 | 24.6 | 0.1 |

6902ea7 had saved a byte by leaving the packet offset out of the first shard's header. In a GSO message only the last datagram
may be shorter, so every split snapshot became two messages. The simulator, where that change was measured, has no GSO, and
`tickwire_gso_enabled` stayed 1. Now every shard omits the offset if it equals the index, which restores equal sizes and saves the
byte in later shards too. A test holds the sizes equal.

| Light, us per match tick | Run 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| 44952ff | 2,124 | 2,050 | 2,156 | 1,964 |
| Before the fix | 2,424 | 2,281 | 2,422 | 2,241 |
| After it | 2,310 | 2,165 | 2,210 | 2,075 |

The build after the fix also has the other commits of those minutes. In three more runs, at a load that cost all builds snapshots, it gained 60, 68 and 208 us. CPU figures of the socket path from
commits between 6902ea7 and 3f5e099 are too high.

**About 5% remain at light load.** By the profile below, sessions take 25 us more, frames 15, the journal thread 15, and receiving,
copies and scheduling the rest. On a full worker no difference could be resolved: 1,527 / 1,316 / 1,418 us for 44952ff, and
1,391 / 1,271 / 1,627 for 3f5e099. Thirty matches on three nodes of four workers gave 1,600 / 1,405 / 1,547 against
1,570 / 1,431 / 1,524, but the machine could not give four of those six runs 60 snapshots/s, so they do not compare.

## Each change by itself

| Change | Without, us per match tick | With | Outcome |
| --- | --- | --- | --- |
| Equal shard headers (3f5e099) | See above | 114 to 212 less | Kept |
| The loop that plans a tick prefetches each session and its chain (ca6c6c6) | Sessions 166 / 182 / 161 | 144 / 148 / 147 | Kept. The totals, 2,621 / 2,566 / 2,519 and 2,598 / 2,579 / 2,498, cannot resolve it |
| Client datagrams are read at other wake-ups, and by timer every 10 ms instead of 4 (eca4b07, removed in d9ea50e) | 2,484 / 2,066 / 2,422 / 2,466 | 2,446 / 2,107 / 2,393 / 2,363 | Dropped. It saves 0.6 of about 4 wake-ups and 1%, only on a worker with time to spare. Ticks start 0.05 ms later, and a handshake step can wait 10 ms |
| The arena is forced to input frames | 2,918 / 2,541 / 2,333 | 2,862 / 2,536 / 2,384 | Dropped; see below |
| The second standby does not sync for events | 2,918 / 2,541 / 2,333 | 2,823 / 2,519 / 2,323 | Not on main. The journal threads fall from 325 / 278 / 244 to 237 / 205 / 177 us, but one slow disk would delay every event of a match. It needs a fallback timer, for 3% at most |

On a lightly loaded worker the arena stays on state frames, although [they cost it slightly more](state-frames.md). The policy
compares the primary's whole tick with about 210 us, and cold caches probably put it above that. The game and the frames then take 152 us instead of 128,
and nodes exchange 5.0 KB per tick instead of the 2.8 of 44952ff. A higher threshold would cost a game with 0.1 ms more simulation about
200 us, so it stays. The better fix is to time only the game's step, which [has since been done](replication-cost.md#the-kind-of-frame).

## The roofline

Means of three profiles, in us per match tick, for all three replicas. A floor is that part alone on the same VM, in a benchmark of
`bench/`, with warm caches except in `state_frame_bench`.

| Part | Light, 44952ff | Light, now | Full, now | Floor | From |
| --- | --- | --- | --- | --- | --- |
| `sendmmsg`, the sender's part | 301 | 328 | 274 | 277 for both | `udp_send_bench`, GSO and GRO |
| `sendmmsg`, loopback delivery | 246 | 240 | 222 | | |
| `recvmmsg` | 78 | 98 | 86 | 28 | [tick-cost.md](tick-cost.md) |
| Snapshots, history and relevance | 432 | 416 | 327 | 199 | `codec_bench`, ages 4 to 16 |
| Journal thread | 202 | 217 | 89 | 49 | `journal_sync_bench`, 0.85 commits of 58 us |
| The game and frames | 115 | 132 | 96 | 83 | `state_frame_bench`, input frames |
| Encrypt and decrypt | 47 | 43 | 35 | 15 | `transport_bench` |
| Sessions and transport | 151 | 178 | 151 | | |
| Wake-ups, timers and interrupts | 120 | 127 | 62 | 31 each | `wakeup_bench` |
| Copies, hashes and other libraries | 82 | 95 | 58 | | |
| Replication, scheduling and other threads | 132 | 144 | 71 | | |
| Total | 1,906 | 2,018 | 1,471 | | |

**Why a light worker costs 550 us more.** The guess was wake-ups. They are 65 us of it. Commits, which a full worker merges, are 130. The
other 355 are spread over all parts, which run 8 to 100% slower; cold caches after each sleep fit that, but the VM has no counters
to confirm it. All of this shrinks as a worker fills, so it does not limit capacity.

## What stands between this path and 1,000 us

The target is missed. The parts with a floor add up to 651 us, and measure 1,129. The other four measure 342. So 1,000 us
needs every part at its warm floor at once, on a core that cycles through twelve matches and 768 sessions.

- The kernel's packet path is 582 us, 277 above its floor. A tick now has 65 messages for 64 clients, so none is left to remove, and
  with GSO and GRO a second datagram is nearly free. Only another path, such as AF_XDP, changes this part.
- The encoder is 128 us above its floor. No function of it has over 1.5% of all samples.
- Sessions are loaded from memory four times per tick: to receive, to take inputs, to plan and to send. `Session::prefetch` is their
  largest function, at 30 us. Keeping the fields of each pass in an array of their own might save 50 us (estimated; not built).

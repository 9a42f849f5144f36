# Keeping the view lag with the chunk stream

The [first version](chunk-stream.md) had more lag than the old codec on thin links, with independent loss, after a takeover and when the path
MTU shrank. All figures are simulated, with one match. Lag is the mean of each seed's p99.9, in ms. At 400 kbit/s one seed varies by
about 50 ms, so differences below 30 ms in that row mean little. The figures are from several commits between 807c5f20 and this entry.

## What each change gained

| Cause | Change | Gain |
| --- | --- | --- |
| A teleport makes one chunk of 4 kB. A full link makes few attempts, and the chunk was then folded into small blocks. | All chunks if the link was full since the baseline | 30 ms queue: 362 to 252 (4 seeds) |
| Snapshots of one datagram leave the pacing rate far above the capacity, so that chunk overflowed a short queue. | Pace at the capacity whenever it is known and low | 252 to 197 |
| The first four shards ignored the queue. | They respect 45 ms of it | 400 kbit/s: 470 to 406 (8 seeds) |
| A tenth of a thin link was unused. | 95% below 520 kbit/s | 406 to 373. At 800 kbit/s it cost 7 ms, hence the threshold |
| The old codec's two shards had parity, which beat the ideal sender with independent loss. | Every fourth snapshot is sent twice | 58.5 to 55.5, for 50 kbit/s |
| Elimination hit its work limit with blocks of 3 kB, and all chunks then exceeded the budget. | More lanes in large blocks; a repair takes what a tick allows | A shrinking path: 27 missed ticks, then at most 17 |
| 3% of the snapshots were just above one datagram. | Trim up to 1.5 chunks | 67.7 to 65.6 datagrams/s, 525 to 522 kbit/s, +0.4 ms |
| Chunks of 40 ticks took 125 to 160 bytes per tick, and single ones 105. | A skipped tick still gets its chunk | Typical median view age on a link of 115 kbit/s: 1,400 to 650. **It did not help at 400 kbit/s** (420 without it, 460 with it) |

## After a takeover, at 400 kbit/s

Clients froze 1.5 to 2 s after the fault. Inputs pause at a takeover, so the new primary made the avatars' positions direct and their aim
chained. The hints now carry the division. Faster fitting was tried first, and gained nothing while the division was wrong.

| State | Seeds of 8 in which every client resumes |
| --- | --- |
| The division is inherited | 2 |
| More and smaller rough fits; the tables of chunks are refitted first | 5 |
| A standalone chunk replaces a window above 3,000 bytes, for 256 ticks | 7 |

The old codec passed 4 of 4. Replicating the tables too was not tried.

## Where it stands

| Link | Old: kbit/s, lag | New | Seeds |
| --- | --- | --- | --- |
| 10% outages | 647, 97.4 | 522, 99.4 | 8 |
| 10% independent, round trips of 120 and 200 ms | 903, 55.4; 1,192, 53.8 | 578, 55.7; 652, 55.3 | 4, 2 |
| Gilbert, 120 ms | 674, 220.9 | 639, 222.3 | 4 |
| `near_capacity`: dsl, narrow, far_bursty | 63.7, 74.5, 121.0 | 61.9, 71.1, 119.9 | 4 |
| 800 kbit/s with a 30 ms queue | 264 | 198 | 4 |
| A cap of 400, with 2% loss and with outages | 108, 170 | 103, 164 | 4 |
| A recorded LTE link | 310, 1,116 | 275, 1,105 | 4 |
| **400 kbit/s** | 381 | **460** | 8 |

The last row was a regression. After a few lost snapshots the window grows linearly, where the old delta grew more slowly.

## Thin links against 0.4.0, later

At b36d1118, with seeds that were not tuned on. The short queues have 32 players.

| Link | Seeds | 0.4.0: snapshots/s, lag | Now |
| --- | --- | --- | --- |
| 400 kbit/s | 8 | 30, 506 | 41, 330 |
| The same through a failover with an event storm | 20 | 25, 512 | 36, 494 |
| 300 kbit/s through that failover | 12 | 15, 1,702; a client resumed late in 12 seeds | 24, 1,445; in 6 |
| 800 kbit/s, 30 ms queue | 4 | 60, 266 | 60, 120 |
| 400 kbit/s, 30 ms queue | 4 | 19, 2,296 | 33, 1,848 |
| 300 kbit/s, 30 ms queue | 4 | 4, 9,947 | 7, 2,853 |

| Change | Gain alone |
| --- | --- |
| [No false clock drift](bugs/thin-link-taken-for-drift.md) | 400 kbit/s, 12 seeds: 420 to 301, and the worst seed 1,389 to 498 |
| Datagrams of 768 bytes if the queue holds only one | 300 kbit/s, 30 ms: 9,166 to 2,853. **At 400 kbit/s and 30 ms it costs tail lag**: 1,715 to 2,085 (12 seeds), for 33 snapshots/s instead of 21 |
| The same for snapshots only, not for event blocks | No difference, so it was not kept |
| A standalone chunk for any window above 3,000 bytes, not only after a takeover | 345 to 320 at 400 kbit/s, and none at 300 (8 seeds). That is within the noise, so it was not kept |

At 300 kbit/s with a 30 ms queue, a traced client's budget stayed near 160 kbit/s, because no two shards arrive back to back to show the capacity.

## What failed

- **No chained snapshots once the acknowledgement is 130 ms late** (c381d66b, removed by 2c99e777): 420 to 390 at 400 kbit/s, but a lossy link with a
  long round trip got 47 snapshots per second instead of 50.
- **Not flushing a large snapshot for the minimum rate** (c381d66b, removed by 923d72db): a further 17 ms, but it broke that minimum.
- **Other weights in `choose_chain_interval`, and more parity**: no gain.
- **A wrong answer.** Giving up a long stream also dropped the set of objects that the client had seen, so exits were reported as despawns. It was
  documented as rare, but a game with wide objects reaches the limit often (8e53cc25).

## Encoder speed

GCC had made the range coder's carry a branch, used `bsr`, and left the loop of `load_updates` scalar (48a73961, 24de719e). In profiles,
`append_records` fell by about a third and `load_updates` by 40%. The whole encoder is still slower than the old one. What remains is per client: about
eleven subsets and a hundred flags with unpredictable branches, and about 45 cold cache lines.

# Capacity figures of development versions of 0.5.0

The manual had these until [the work on capacity](region-capacity.md). They keep the cases that were not measured again.

## Without a failure

These runs have eight matches on the same links for 10 s, with the default cluster and bots, and no fault.

| Version | CPU per match tick, us | Mean snapshots/s | View lag p99.9, no client excluded, ms | Event lag p99, ms | kbit/s per player |
| --- | --- | --- | --- | --- | --- |
| 0.5.0 | 2,053 (1,889-2,055) | 60.0 | 97 (96-98) | 66 (66-67) | 555 (554-558) |
| 0.4.0 | 1,768 (1,710-1,809) | 60.0 | 97 (95-98) | 66 (65-66) | 656 (654-657) |

## Other failures

These runs are from shortly before the release, with three seeds each. The first two rows are `peak_failover` for 25 s with another fault.

| Fault | Mean snapshots/s | View lag p99.9, ms | Failover gap p50; p99, ms | Event lag p99, ms |
| --- | --- | --- | --- | --- |
| A node is paused; 36 matches, no client excluded | 58.4 | 105.9 (105.6-106.6) | 66 to 75; 152 to 173 | 96 |
| A node loses a fifth of its CPU time in stalls of 15 ms; 30 matches, no client excluded | 59.9 | 100.6 (99.7-101.2) | 51 to 66; 120 to 134 | 92 to 94 |
| `double_failure`, with its exclusions | 59.9 | 101.5 (96.7-107.8) | 94 to 125; 169 to 237 | 69 to 77 |

With the paused node, the bots sent 17 to 20 ms late at p99. The host withheld 35 s of CPU time in the worst run of `double_failure`, and less
than 1 s in the others.

The versions of the remaining sections needed about 25% more CPU time than 0.4.0.

## Stages and their floors

The table has microseconds per match tick at 60 snapshots/s, as the mean of two 4 s `perf` profiles. Both versions ran at the same time on
the same three cores of a busy Intel Xeon VM (model 207), each with three nodes and eight matches, and with their workers held in the mode for
high load. So the columns compare, but are higher than on a full worker of an idle machine.
A *floor* is the stage alone in a benchmark, or an **estimate**. Floors are from a Zen 5 VM, on which 0.4.0 needs 1,100 to 1,200 us.

| Stage | This version | 0.4.0 | Floor |
| --- | --- | --- | --- |
| Relevance, history and encoding | 650 | 431 | 215, for the codec of 0.4.0 |
| Kernel: sending, receiving and loopback delivery | 405 | 406 | 377 for sockets; 197 for AF_XDP in copy mode; 50 for zero-copy, estimated |
| The game, its process and frames | 229 | 152 | 88 |
| Sessions and inputs | 172 | 159 | 46, estimated |
| Copies, hashes and socket wrappers | 144 | 116 | 20, estimated |
| Event loop, wake-ups and interrupts | 114 | 96 | 5, estimated |
| Journal thread | 96 | 90 | 6 |
| Replication | 92 | 65 | 15, estimated |
| Cipher | 52 | 50 | 18 |
| Total | 1,954 | 1,565 | 790 for sockets |

At 20 snapshots/s a match tick still costs about 70% as much, so load control can free less than a third of a worker.

## Other worlds

| Match | CPU per match tick, us | Memory, MiB | kbit/s per player |
| --- | --- | --- | --- |
| Default: 64 players, 2,000 objects, 64 m radius | 2,327 (2,185-2,405) | 20 | 603 |
| Every object relevant | 2,193 (2,183-2,418) | 21 | 986 |
| Not declared as deterministic, so always [state frames](../docs/frames.md) | 2,208 (1,984-2,329) | 20 | 593 |
| 8 players | 1,088 (1,049-1,147) | 17 | 493 |
| 128 players; three matches | 3,796 (3,732-3,995) | 49 | 726 |
| 128 ticks/s; six matches | 2,145 (2,010-2,316) | 28 | 1,881 |
| Ten times the objects, in an arena of 810 m; three matches | 5,053 (4,645-5,254) | 71 | 1,156 |
| `box2d_shooter`, with physics and a custom relevance rule; three matches | 5,723 (5,423-5,795) | 53 | 611 |
| `coins_server`, through the C API; 16 players and 20 coins | 1,027 (939-1,050) | 15 | 74 |

## Workers

| Workers per node | Matches | CPU per match tick, us | Mean snapshots/s |
| --- | --- | --- | --- |
| 1 | 20 | 860 (831-875) | 60.0 |
| 4 | 80 | 935 (923-1,036) | 59.9 (59.4-60.0) |
| 8 | 176 | 941 (849-1,021) | 60.0 |
| 12 | 240 | 1,022 (1,001-1,054) | 40.5 (37.7-49.3) |

The last row is limited by the bots, which had only eight cores. In three later runs they sent 105 to 140 ms late at p99, while ticks
started 0.8 ms late.

Three nodes of four workers and four cores each carry 84 full matches at 59.9 (59.6-59.9) snapshots/s, with 1,851 (1,788-1,891) us per match
tick and a p99.9 view lag of 102.6 (102.4-102.8) ms. No node was killed, and 97% of the bots were light.

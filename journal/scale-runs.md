# From 12 to 50 machines

## Problem

Nothing in the design should grow with the fleet, but only a real fleet can show it. The aim was ten
full matches per server machine at 12 machines, then 50, and a larger size only if 50 held. "Held"
means every always-on check, and a p99.9 view lag within 8 ms plus the p99 round trip between nodes of
the ideal sender's. The set-up is in `docs/scale.md`. All figures are from real processes.

## Every run

| run | commit | servers, matches | killed | view lag p50 / p99.9 | excess | round trip p99 | seconds below 20/s | us per tick |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 27098dc | 12, 120 | 0 | 21 to 27 / 102 to 126 by shard | | not measured | 0 | 2,548 |
| 2 | 27098dc | 12, 120 | 2 | 24.8 / 130.8 | 37.7 | not measured | 8 | 2,579 |
| 3 | 554e568 | 50, 500 | 2 | 23.8 / 164.3 | 71.1 | not measured | in 25 of 84 shards | 2,379 |
| 4 | 8874d0d | 12, 40 | 0 | 21.3 / 102.7 | 9.8 | 9.2 | 0 | 3,196 |
| 5 | 8874d0d | 12, 120 | 1 | 24.9 / 115.6 | 22.5 | 22.6 | 0 | 2,702 |
| 6 | 8874d0d | 50, 500 | 2 | 24.2 / 182.7 | 89.7 | 33.4 | 986 | 2,394 |
| 7 | 8874d0d | 50, 300 | 2 | 22.4 / 106.8 | 13.8 | 15.9 | 0 | 2,627 |

Times are in ms. Run 1 was not checked against journals; no other run had a violation, an abort, a
refusal or a disconnect. Run 5 passed with one kill where run 2 failed after its second, so it does not
show that the code improved. The cost per match at ten per machine fell by 11% from 12 machines to 50.

## Following the bottleneck

**The bots (run 1).** One shard's uplink averaged 43 kbit/s instead of 60. Its four threads of 96 bots
were all at 100% while half of the machine was idle. A saturated thread skips frames, which lengthens
every round trip. The default is now 48 bots per thread.

**The clock (run 2).** The start of each match was bounded by status requests, which read etcd before
they reach the primary and ran during the joins. That left 3.5 ms of uncertainty on average and 9.3 ms
at worst, against 1.5 ms on the small cluster. The bots now measure each node's clock directly, before
any load: 1.0 ms on average and 2.4 ms at worst. The guess that this bias explained the high median
was wrong, since the median did not move (24.8 and 24.9 ms).

**The servers (runs 2 and 3), a wrong guess.** The misses looked like overload. But the workers were at
a load of about 0.5 at most, none lowered its rate, and on a sampled node 99.9% of ticks started within
2.5 ms. The first miss of each shard was, in run 2, on one machine that had inherited its way to 15 primaries, and in run
3 on four of the 50.

**The network (runs 4 to 7).** A UDP echo beside the product gave a p99 round trip of 9 ms at three
matches per machine, 16 ms at six, and 23 to 33 ms at ten. In run 6 the four machines with the worst
echo, which also lost 0.7 to 2% of it, were the four where most shards had their first miss. Their tunnels were full. The
clients' budgets saw real queueing delay and cut the rate, as they should, and the check blamed the
server because it knows only the modelled link. At six matches per machine, the same 50 machines held.

A larger size was not run. At ten matches per machine it would have measured the tunnels again.

## Left open

- Placement could count bytes as well as CPU time. It spread 7 to 16 primaries per machine, since a fast
  machine looks idle while its network is as full as any.
- In run 3, matches were created 3 s after the nodes started, and three machines got about a fifth of
  their share of standbys. With 8 s, in run 6, the fewest primaries on a machine were 7 instead of 4.
- The drain ends all matches at once. In run 7 that stalled etcd for 8 s: it logged about 2,400 slow
  reads of match records, and its leader missed heartbeats. In steady play a member uses 0.07 cores.

## Checking in parallel

Each bot machine fetched only the journals of the servers that had held one of its matches, and checked
its own history. With 500 matches that took under 30 s, transfer included, so no sampling of views was
needed. The merge reads one small result file per bot machine.

# From 50 to 160 machines

## Problem

[The first runs](scale-runs.md) stopped at 50 servers, where uneven placement filled some machines' tunnels. The aim now was a region of 400
servers with ten full matches each, on at most 2,048 cores. A server needs 4 or 5 cores here and its bots 8 more, so 160 servers is what fits.
"Held" means every always-on check, and a p99.9 view lag within 8 ms plus the p99 round trip between servers of the ideal sender's.
`docs/scale.md` has the set-up. All figures are from real processes, and all runs together took 664 core-hours.

`round_trip_bench` measures that round trip from kernel timestamps. The earlier echo program is not in the repository, so the two may differ.

## Every run

Times are in ms. Every run was checked in full, and none had a violation, an abort, a refusal or a disconnect. Servers have ten matches each.
A short second is one in which a client was sent fewer than 20 snapshots.

| run | servers x cores; nodes x workers | matches per bot machine; its cores | killed | view lag p50 / p99.9 | excess | round trip p99 | short seconds | failover gap p99 | us per tick |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 4 x 4; 1 x 2 | 6; 8 | 0 | 28 / 139 | 46.2 | 14.5 | 0 | | 2,013 |
| 2 | 4 x 4; 1 x 4 | 6; 8 | 0 | 29 / 148 | 54.8 | 18.0 | 0 | | 2,422 |
| 3 | 4 x 3; 1 x 3 | 6; 8 | 0 | 48 / 243 | 149.8 | 32.7 | 1,207 | 366 | 1,667 |
| 4 | 3 x 8; 1 x 4 | 4; 4 or 8 | 0 | 23 / 113 | 20.0 | 15.4 | 0 | | 2,777 |
| 5 | 12 x 6; 1 x 4 | 8; 8 | 1 | 22 / 105 | 12.0 | 8.9 | 0 | 251 | 2,174 |
| 6 | 6 x 4; 1 x 2 | 15; 8 | 0 | 22 / 133 | 40.4 | 5.8 | 0 | | 1,678 |
| 7 | 6 x 5; 1 x 3 | 20; 8 | 0 | 26 / 1,944 | 1,851 | 11.1 | 339 | 1,430 | 2,052 |
| 8 | 6 x 5; 1 x 2 | 10; 4 | 0 | 23 / 134 | 40.7 | 8.3 | 19 | | 1,947 |
| 9 | 200 x 1; 1 x 3, two-player matches | 20; 1 | 2 | 41 / 404 | 310.0 | 55.9 | 2,844 | 535 | 290 |
| 10 | 50 x 4; 1 x 3 | 14; 8 | 2 | 30 / 431 | 337.6 | 20.1 | 1,265 | 362 | 1,797 |
| 11 | 32 x 4; 1 x 3 | 9; 8 | 0 | 29 / 148 | 55.1 | 28.3 | 2 | | 1,903 |
| 12 | 30 x 8; 1 x 3 | 7; 4 | 0 | 24 / 127 | 33.7 | 29.0 | 1 | | 2,132 |
| 13 | 50 x 5; 1 x 3 | 8; 5 | 2 | 26 / 162 | 68.4 | 31.0 | 46 | 367 | 2,020 |
| 14 | 12 x 5; 1 x 3 | 8; 5 | 1 | 26 / 133 | 39.4 | 20.3 | 2 | 238 | 2,104 |
| 15 | 50 x 5; 2 x 2 | 4.4; 5 | 2 | 27 / 164 | 70.9 | 42.1 | 108 | 284 | 2,122 |
| 16 | 50 x 5, selected; 1 x 2 | 6; 5 | 2 | 25 / 138 | 45.1 | 26.6 | 76 | 249 | 1,798 |
| 17 | 66 x 5; 1 x 2 | 7; 5 | 0 | 27 / 149 | 56.4 | 26.7 | 22 | | 1,747 |
| 18 | 50 x 8; 1 x 3 | 6; 5 | 2 | 26 / 241 | 147.4 | 54.4 | 919 | 470 | 2,112 |
| 19 | 160 x 5; 1 x 2 | 6.5; 5 | 3 | 27 / 195 | 101.6 | 37.5 | 3,892 | 451 | 1,716 |
| 20 | 100 x 5, selected; 1 x 2 | 6; 5 | 3 | 24 / 125 | 31.4 | 20.4 | 71 | 228 | 1,687 |
| 21 | 50 x 5, selected; 1 x 2 | 6; 5 | 2 | 23 / 118 | 25.0 | 16.8 | 9 | 247 | 1,662 |
| 22 | 12 x 5, selected; 2 x 1 | 6; 5 | 1 | 22 / 109 | 16.2 | 12.2 | 0 | 215 | 1,679 |

Runs 1 to 5 used the workers of 0.1.0, 6 to 8 commit a5c3d3e, 9 bff7a82, 10 to 12 1b77b38, 13 to 17 c41b6d0, and the rest 10175f5. Only
runs 4, 5 and 22 held. The large run was made although 50 had not held, for its checks of correctness and cost. Each run is a single
sample on shared hosts, so differences between two clusters say little about the code.

## Following the bottleneck

**The servers' CPU (runs 1 to 6).** Ten matches took 1.2 to 1.6 cores in the node and up to two in the tunnel, and 4-core machines lowered
their snapshot rate. With the cheaper worker and encoder they take 1.0, and run 6 kept 60 snapshots/s on 4 cores.

**The bots (runs 6 to 10).** A bot thread saturates at three matches. It then skipped frames without any sign in `bot_send_delay_ms`: the
uplink fell from 60 to as little as 5 kbit/s. Skipped frames now count there. Cheaper bots did not allow more than nine matches per machine,
because its tunnel saturates near 140,000 packets/s, whatever the number of cores. In run 7, that congestion made clients probe the standbys,
and 60 matches were handed over 267 times to no effect; 21 clients resumed late. That case was not run again.

**The link estimator (runs 11 and 12).** One 0.4 s delay on a bot machine left its 576 clients at 40 snapshots/s and a p99 view lag of 150 ms for
the remaining 10 s. One stall had sufficed to treat a link as prone to stalls. A link with outages now needs three.

**The servers' tunnels and hosts (runs 13 to 22).** Ten matches are about 75,000 packets/s out and 38,000 in, close to that limit. The guesses:

| Guess | Test | Result |
| --- | --- | --- |
| The bots are still too busy | Run 15, with half the matches per bot machine | Wrong: no better, and the servers' round trip rose. |
| Our own VMs crowd the hosts | Run 14, with three quarters of the cluster idle | Not the whole cause: 12 servers missed too. |
| Workers preempt the tunnel | Run 17: a third of the servers pinned, a third at `nice` 10 | Median round trip 4.05 ms by default, 3.7 pinned, 3.9 with `nice`. Later runs are pinned. |
| More cores would help | Run 18 | Wrong: one server lost 3.4 cores to its host and dropped 4,500 packets/s. |
| Fewer datagrams would help | Run 16: two busier workers send events with the next snapshot | 69,000 packets/s out instead of 78,000, and 10 ms more median event lag. Its effect on the tail is confounded with selection. |
| A few bad machines set the tail | Runs 20 to 22, on the VMs with the least steal time and no drops in the earlier runs | Right: the excess fell from 102 ms to 31, 25 and 16. |

In run 21, each bot machine's first short second was in a match on one of two servers, whose round trip was then 59 to 97 ms. A bot counts
snapshots after the real network, and the check knows only the modelled link. It was left as it is.

GSO bursts and replication frames behind snapshots were suspects too. The tunnel device has no segmentation offload, a message holds only one
client's one or two datagrams, and the median round trip rises by only about 1 ms from idle to full load on good machines. Neither was changed.

**The control plane was never the limit.** Run 9 overloaded its 1-core servers by mistake, which caused 307 takeovers. It still created 2,000
matches at 200 per second and ended all but one within 3 s, with one failed etcd request. Placement gave 9 to 12 primaries per machine
in runs 10, 13, 15 and 18, where run 5 had 8 to 15. With two workers, whose load matters more, the range was 8 to 12 on selected machines and 3 to 16 on all.

## Left open

[Later runs](machine-congestion.md) took these up.

- Nothing moves a running match off a machine that is slow but alive. That would remove most of the tail here.
- A snapshot takes about two datagrams, events included. One would cut the packet rate of a server by a third.

## Checking in parallel

A server's journal holds 30 replicas, of which a bot machine needs one or two. So a throwaway program verified each journal on its server, and
copied its records unchanged into one journal per bot shard. Fetching, checking and merging all 1,600 matches then took 13 s.

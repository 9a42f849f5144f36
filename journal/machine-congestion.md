# Queues in a server's own network

## Problem

[Earlier runs](largest-cluster.md) missed the lag target from 50 servers up: 8 ms plus the p99 round trip between servers, above the ideal
sender's p99.9. They blamed a few slow machines, and the plan was to [move matches off them](slow-machines.md). That turned out to be the smaller half.
`docs/scale.md` has the set-up. All figures are from real processes with ten matches per server, and each run is one sample on shared hosts.

## Where the tail came from

A throwaway build logged each tick's start and release on the servers, and each frame with over 105 ms of lag on the bots. In run 10, with no
countermeasure, 488,000 of 46 million frames were above 110 ms. Each was attributed to the ticks that it lacked:

| Cause | Share |
| --- | --- |
| The first acknowledgement of a standby came late | 89% |
| The modelled link | 7% |
| Snapshots that a budget skipped, or the network dropped | 3% |
| A gap between server and bot | 2% |
| The tick started late | 0.1% |

The late acknowledgements came in episodes of 0.2 to 2 s, in which the median of all matches of one server jumped from 3 to about 30 ms. Most
of those servers had no steal time. In runs 6 and 7, the one thread of their tunnel used 0.85 cores between episodes and 0.96 to 0.99 during them, and the device
dropped up to 19,000 packets/s. A full device queue of 2,000 packets is 26 ms, and a view crosses it twice: as a frame and as a snapshot. The clients' budgets did
almost nothing: those servers still sent 62 of 64 snapshots per tick.

A plain UDP sender on the same kind of VM sent 130,000 packets/s or 960 Mbit/s at a p90 round trip of 4 to 9 ms. A server sends only 78,000, but it also
receives 38,000. So received packets seemed to be the expensive ones, which run 9 supported: with half its snapshots withheld, one server still had a queue of 50 ms.

## Every run

Times are in ms, and the target is for the excess. A short second is one in which a client was sent fewer than 20 snapshots; any fails the run. No checked
run had a violation, an abort or a disconnect. Bot machines have 5 cores and six matches. Runs 1 to 14 have the logging.

| run | servers x cores; workers | variant | killed | primary changes | excess p99.9 | target | short seconds |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 12 x 6; 2 | 4486df6; one server lost 1.9 cores to its host | 0 | 0 | 477.7 | 27.8 | 1,424 |
| 2 | the same VMs; 4 | | 0 | 0 | 15.6 | 22.4 | 0 |
| 3 | the same VMs; 2 | with spinning processes; 72 joins refused | 0 | 0 | 193.1 | 32.1 | 6,346 |
| 4, 5 | 50 x 6; 4, then 3 | slowness only steers placement; the reports were lost | 0 | | about 71, 60 | | |
| 6, 7 | 32 x 6 or 8; 4 | servers pinned, at `nice` 10, or neither | 0 | 0 | 68.0, 186.1 | 47.6, 49.9 | 13, 457 |
| 8 | 50 x 8; 4 | first controller, and handovers | 0 | 4 | 37.9 | 33.1 | 0 |
| 9 | the same VMs | first controller alone | 0 | 0 | 78.2 | 33.8 | 506 |
| 10 | the same VMs | neither | 0 | 0 | 224.2 | 59.1 | 1,730 |
| 11 | the same VMs | as 8, pinned to four cores | 0 | 5 | 42.7 | 33.6 | 0 |
| 12 | the same VMs | handovers alone | 0 | 69 | 64.8 | 44.1 | 69 |
| 13 | 49 x 8; 4 | final controller, and handovers | 2 | 30 | 55.0 | 27.3 | 69 |
| 14 | the same, less one bot machine | the same | 2 | 21 | **20.5** | 27.1 | **0** |
| 15 | 12 x 8; 2 nodes x 2 | the same | 1 | 10 | **22.3** | 25.4 | **0** |
| 16 | 92 x 8; 4 | the same | 3 | 45 | 35.3 | 37.8 | 2 |
| 17 | the same, less one bot machine | the same | 3 | 36 | **33.9** | 36.5 | **0** |

Runs 15 to 17 are the two commits that end with "Send and ask for fewer datagrams while the machine's network has a queue", applied to 972f5d3. That is before
a match's clients skipped the same ticks under a rate limit. The excess of runs 4 and 5 is from the bots' logs.

In runs 13 and 16, all short seconds were on one bot machine whose own sends were late by 102 and 87 ms at p99, where all bots together had 2 ms. The next run left that machine out.
No server was selected by its speed. Before runs 13 and 16, one VM each was left out because other VMs could not reach it: a server, and a bot machine.

The runs took 783 core-hours. A cluster of 50 servers that produced no run took 302 of them: two VMs did not start the script, and the others waited for
them through a series of long timeouts. The rest then paid for 92 servers, where 2,048 cores would have held 124.

## The options

| Option | Result |
| --- | --- |
| Four workers instead of two | The p99 tick start delay fell from 10.5 to 3.0 ms (runs 1 and 2). Kept. |
| An MTU of 60,000 in the tunnel; a low-delay TOS on probes, as frames could have | No difference with the plain sender. |
| Spinning processes of idle priority, to keep cores from halting | Harmful: they did not yield to the node (run 3). |
| Pinning the node, to leave cores to the tunnel | Unclear in runs 6 and 7, and no gain in run 11. |
| Handovers alone | 224 to 65 ms. Short episodes came and went on many servers without making them slow, and eleven servers ended up with 12 or 13 matches. |
| First controller: at a standing queue of 8 ms, events share the snapshots' datagrams and the rate falls to 70%, then 50%; it recovers by 20% per second | 224 to 78 ms alone, and 38 with handovers. It also throttled servers whose delay was steal and no queue. The mean rate was 53, and skipped snapshots became 46% of the tail. |
| Final controller: at 8 ms, events share datagrams and clients send 30 times a second; the rate falls only at 18 ms, and recovers by 80% per second | 20.5 ms at a mean rate of 59.7, and almost no drops. Chosen. |

The final controller changed three things at once and ran on other VMs, so their separate gains are unknown. The comparisons were to run on the cluster that was lost.

## What it costs

The first stage costs no view lag, but other things. At 92 servers most workers were in it, and received 24,000 packets/s per machine instead of 38,000.
Against run 12, median input lag rose from 28 to 34 ms and its p99 from 75 to 99 ms, and median event lag from 28 to 37 ms. That is too much to pay always, and
`tick-cost.md` rejected the same halving as a way to save CPU time. So one queue turns the stage on for only 1 s, and each repeat for four times as long, up to a minute.

The signal cannot tell a queue from two standbys that both become slow, or from a longer path. A delay that lasts 2 s therefore becomes the new base.

## Left open

- The target grows with the measured round trip, which this load itself raises: its p99 was 17 ms at 12 servers and 29 ms at 92. The excess grew with it.
- A snapshot still takes nearly two datagrams.

# Version 0.3 on real machines

All figures are from real processes on VMs of shared hosts. The last section has the set-ups and the final figures. All runs here took about 460 core-hours.

## Twelve servers with ten full matches each

| Series | Commit | p99.9 view lag: pooled; median; worst bot machine, ms | Notes |
| --- | --- | --- | --- |
| 1 | 44952ff | 134; 122; 191 | One run. 1,920 us per match tick. |
| 1 | 6425c25 | 117; 110; 156 | One run. 2,102 us. **17 joins were refused by workers at a load of 0.04.** |
| 2 | both | lost | Six runs. The bots' reports exceeded a transfer limit, and the machines were released before that was noticed. None had a violation; two bot machines had seconds below 20 snapshots. |
| 3 | 44952ff | 107, 232, 179; 106, 130, 106; 115, 455, 445 | The order was old, new, new, old, old, new. |
| 3 | 186eb7f | 186, 109, 114; 106, 105, 106; 493, 141, 180 | |
| 4 | 44952ff | 207, 122, 110; 115, 118, 110; 2,017, 176, 122 | Other VMs, in the same order. Several servers lost up to 2.3 of 8 cores to steal time. |
| 4 | 0915c14 | 112, 118, 110; 110, 114, 107; 131, 133, 126 | The series in `docs/scale.md`. No violation in 46 million inputs. |

Series 1 found two regressions that no simulation had shown. The new cost model took its first, cold and preempted samples for
the cost of a seat (fixed in 034081c). And the CPU time led to the [lost GSO](tick-cost-0.3.md).

**The goal of 100 ms is missed.** On the quieter servers of series 3 the median bot machine did not improve, and on the contended ones of series 4 it
gained 3 to 5 ms. There, the mean time until a standby has a tick followed each server's steal time, from 1.8 ms with none to 10.6 ms with two cores stolen.
In series 3, a fifth fewer packets leave a server, and the median view lag
is 0.5 ms lower. The pooled p99.9 of a run follows how late the bots themselves sent, so it measures their hosts more than either release.

Of the 8 ms above the ideal sender at the median, 3.3 to 3.7 pass on the server, and the largest part of that is simulation and the round trip to
a standby. An idle round trip between these VMs is 1.2 to 1.5 ms. Releasing snapshots before replication would gain that, and [is rejected](af-xdp.md).
The next section splits that time further.

The earlier target of "8 ms plus the p99 round trip between servers" is dropped, because our own load raised that round trip.

## Where the 8 ms go, and four attempts on them

3a9564a traces every tick on the primary, and has a switch for each attempt; cbca8e9 removes it. Four servers with 8 cores and four workers played
40 full matches against seven bot machines, without a kill. The twelve runs took turns on the same VMs. Times are medians in ms, from the tick's scheduled time.

| Build, two runs each | Tick starts | Frame is sent | Snapshots are encoded | A standby has answered | Released | Last snapshot is sent | View lag above the ideal sender's: p50 | p99.9 on the median bot machine |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Unchanged | 0.11, 0.11 | 0.33, 0.33 | 0.77, 0.77 | 2.39, 2.61 | 2.71, 2.99 | 3.33, 3.59 | 7.2, 7.6 | 23.0, 10.8 |
| Tick phases spread over the machine, not only the worker | 0.17, 0.11 | 0.41, 0.33 | 0.87, 0.77 | 3.71, 2.37 | 4.29, 2.69 | 4.91, 3.31 | 10.0, 7.6 | 66.0, 13.8 |
| Input frames, which are smaller and need no delta | 0.21, 0.11 | 0.43, 0.31 | 0.93, 0.75 | 4.79, 2.45 | 5.35, 2.77 | 6.03, 3.39 | 11.8, 7.6 | 23.1, 14.7 |
| Workers never sleep | 0.01, 0.01 | 0.21, 0.19 | 0.61, 0.57 | 2.79, 2.85 | 3.23, 3.33 | 3.87, 3.93 | 8.7, 7.7 | 31.7, 12.0 |
| No wait for the fsync of events | 0.13, 0.09 | 0.37, 0.31 | 0.83, 0.73 | 2.87, 2.29 | 2.91, 2.31 | 3.53, 2.89 | 9.1, 6.2 | 12.0, 12.5 |
| All four | 0.01, 0.01 | 0.17, 0.17 | 0.55, 0.53 | 2.29, 2.05 | 2.31, 2.07 | 2.89, 2.61 | 7.1, 6.3 | 18.8, 18.1 |

The hosts were contended, most of all during the first six runs: the four servers lost 77 to 354 CPU seconds each to steal time. So the last column is noise,
and only the columns up to the encoding resolve small differences.

**The largest part is the round trip to a standby, 2.1 to 2.3 ms, and nearly all of it is the tunnel.** A frame waits 0.07 ms in the standby's socket, and the
acknowledgement 0.07 ms in the primary's. The encoding is hidden behind it entirely. Time that our own code spends on the path is about 1.4 ms: 0.33 until the
frame has left, 0.14 in the two sockets, 0.35 for fsyncs, 0.16 for sealing and 0.46 for `sendmmsg`, of which the average client waits half.

- **Spreading the phases** was meant to keep frames from queueing in the tunnel behind another worker's snapshots. The round trip did not change.
- **Input frames** halve the datagrams of that round trip, and did not change it either.
- **Never sleeping** bounds what wake-ups and cold caches cost: 0.13 ms until the frame is sent, and 0.18 until the snapshots are encoded. The guess had been 1 ms.
  The round trip grew by 0.3 ms, probably because the tunnel then has only half of the cores.
- **Not waiting for the fsync** gains 0.35 ms on the server and about 1 ms at the median. It takes 97 to 100 datagrams per client and second instead of 85, which
  is the trade that [event-timing.md](event-timing.md) decided the other way.

All four together take about 0.7 ms off the server's 3.5, and the goal needs 5. None was kept. With no time spent in our code, these VMs would still add
the round trip (2.0 ms), the way to the bots (about 3) and serialization on the player's link (1.1) to the ideal sender's 93.5 ms, before any stall of a host.

A first series of seven runs was void, because the machines had rounded the common start time differently.

## 4,000 small matches

| Run | Servers x cores | Commit | Failover gap p50 / p99 / max, ms | Outcome |
| --- | --- | --- | --- | --- |
| Rehearsal | 20 x 1 | before the capacity policy | 294 / 667 / 719 | 222 seconds below 20 snapshots: after the loss of nine servers, one core did not carry a node and its tunnel. |
| Rehearsal | 20 x 2 | ef1871c | 151 / 254 / 334 | Passed |
| First | 400 x 2 | ef1871c | 3,001 / 41,468 / 41,561 | **Failed.** [etcd collapsed](zone-loss.md) when the zone was killed. No input or event was lost. |
| Second | 400 x 2 | 4bce6c8 | 504 / 767 / 851 | Passed |

The run was not repeated after the claims and the verification per machine were added. `fleet.toml` still passes in the simulator at 9bac086.
Every machine sent one datagram to every other each 10 s, to keep the idle tunnels open.

## The larger runs of 0.2.0

These stood in `docs/scale.md`. The columns for 49 and 92 servers are second runs, each without one bot machine that had stalled in the first.

| Servers | 12 | 49 | 92 |
| --- | --- | --- | --- |
| Nodes x workers per machine | 2 x 2 | 1 x 4 | 1 x 4 |
| Matches | 120 | 490 | 920 |
| Players | 7,680 | 31,360 | 58,880 |
| Machines killed; primary changes | 1; 10 | 2; 21 | 3; 36 |
| Inputs; event deliveries checked, millions | 15; 5 | 63; 21 | 118; 40 |
| Violations, aborts, refusals, disconnects | 0 | 0 | 0 |
| Client seconds below 20 snapshots | 0 | 0 | 0 |
| View lag p50 / p99 / p99.9, ms | 25 / 83 / 116 | 24 / 82 / 114 | 25 / 88 / 127 |
| Round trip between servers under load, p50 / p99, ms | 3.9 / 17.4 | 3.3 / 19.1 | 4.0 / 28.5 |
| p99.9 view lag above the ideal sender's, ms | 22.3 | 20.5 | 33.9 |
| Its target: 8 ms plus the p99 round trip | 25.4 | 27.1 | 36.5 |
| Failover gap p50 / p99 / max, ms | 149 / 219 / 265 | 184 / 286 / 349 | 134 / 413 / 469 |
| Mean snapshots per second | 59.9 | 59.7 | 59.2 |
| Input lag p50 / p99, ms | 32 / 93 | 30 / 87 | 34 / 99 |
| Event lag p50 / p99, ms | 33 / 91 | 28 / 88 | 37 / 98 |
| CPU of nodes and etcd per match tick, us | 2,345 | 2,063 | 2,072 |
| Resident memory per match, MiB | 11.4 | 8.7 | 8.8 |
| Primaries per machine | 10 | 9 to 11 | 9 to 12 |
| First run: p99.9 above the ideal sender's; its target, ms | | **55.0**; 27.3 | 35.3; 37.8 |
| First run: client seconds below 20 snapshots | | **69** | **2** |


## The final figures of 0.3.0

These stood in `docs/scale.md`.

### Real machines

Servers and bots are real processes on separate AMD EPYC VMs, on shared hosts whose speeds differ by a factor of two.
Twelve servers have 8 cores and four workers each, and twenty bot machines with 5 cores play six matches each. Three VMs
run etcd with TLS. Software tunnels with an MTU of 1,500 bytes join the VMs, and use their cores.

Every player has 10% burst loss and a round trip of 40 to 200 ms. One server is killed at full load, and stays down.
Every input, event and view is [checked](../docs/scenarios.md#several-machines).

```sh
tickwire bots scenarios/scale.toml --set match.start_spread_s=8 --set warmup_s=14 --set duration_s=24 \
    --set link.mtu=1500 --shard I/20 --threads 4 --api-url ALL_NODES --key-directory keys --history history
```

The two versions ran alternately on the same VMs. Each cell lists three runs, and includes all machines.

| | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| View lag p50, ms; an ideal sender has 14.4 | 25.5 / 25.0 / 22.6 | 24.5 / 23.7 / 22.8 |
| View lag p99.9 of all players, ms; an ideal sender has 93 to 94 | 207 / 122 / 110 | 112 / 118 / 110 |
| The same on the median bot machine | 115 / 118 / 110 | 110 / 114 / 107 |
| The same on the worst bot machine | 2,017 / 176 / 122 | 131 / 133 / 126 |
| How late the bots themselves sent at p99.9, ms | 4 / 3 / 4 | 4 / 3 / 17 |
| Client seconds below 20 snapshots | 69 / 0 / 0 | 0 / 0 / 0 |
| Failover gap p99, ms | 1,349 / 217 / 201 | 218 / 218 / 232 |
| Packets per second that a server sends, thousands | 74 / 73 / 72 | 60 / 59 / 59 |
| Packets per second that it receives, thousands | 31 / 32 / 35 | 35 / 36 / 36 |
| Downlink per player, kbit/s | 719 / 711 / 701 | 687 / 682 / 679 |
| CPU of the nodes per match tick, us | 2,188 / 2,134 / 2,022 | 2,105 / 2,094 / 2,021 |

The hosts were contended: in every run, the worst server lost 1.4 to 2.3 of its cores to other tenants. CPU time and
packets are measured over 8 s before the kill. CPU time includes the kernel's share of sending into the tunnel, so it is
not comparable with [figures from one machine](../docs/capacity.md). The scheduled times are uncertain by about 1 ms.
[Deployment](../docs/deployment.md#sizing) derives machine sizes.

Most of the view lag above the ideal sender's is spent in the tunnels. These medians come from [a trace of every
tick](real-machines-0.3.md#where-the-8-ms-go-and-four-attempts-on-them), in two runs with four such servers.
On your own cluster, the nodes' [histograms](../docs/monitoring.md#metrics) show the first four parts.

| Part | ms |
| --- | --- |
| The tick starts late | 0.1 |
| Simulation, until the frame is sent | 0.2 |
| The round trip to a standby, during which the snapshots are encoded (0.4 ms) | 2.1 to 2.3 |
| The wait for the fsync of the tick's events | 0.3 to 0.4 |
| Encrypting and sending the snapshots of all 64 players | 0.6 |
| The remainder: the tunnels to the bots, and serialization on the player's link | 3.9 to 4.0 |

Release 0.2.0 was also run on up to 92 such servers with 58,880 players, at the same cost per match and with a p99.9
view lag of 114 to 127 ms. [The design journal](real-machines-0.3.md) has those runs.

### A region's match count

4,000 full matches do not fit the machines that were available, so this run has 4,000 small ones, of two players and
about twenty objects. 400 servers with 2 cores and one worker are in three zones. Three etcd members with 8 cores use
TLS, and twenty machines run the bots:

```sh
tickwire bots scenarios/region.toml --shard I/20 --threads 3 --api-url ALL_NODES --key-directory keys --history history
```

The matches are created within 20 s. Then one server is killed, 12 s later ten of one zone, and 12 s later a whole other
zone of 133.

| One run, on real machines | |
| --- | --- |
| Primary changes | 1,545 |
| Failover gap p50 / p99 / max, mostly from the zone | 504 / 767 / 851 ms |
| Longest time without an input acknowledgement in a failover | 977 ms |
| Inputs; event deliveries; views checked, millions | 38.2; 1.2; 34.2 |
| Violations, aborts, refusals, disconnects, late resumptions | 0 |
| View lag p50 / p99 / p99.9 | 22 / 79 / 108 ms |

This shows that placement, failure detection and etcd work at a region's count of machines and matches. It shows nothing
about a region's CPU time or traffic. No etcd member failed, and the zones had no distance between them.

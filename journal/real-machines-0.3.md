# Version 0.3 on real machines

All figures are from real processes on VMs of shared hosts. `docs/scale.md` has the set-ups and the final figures. All runs here took about 400 core-hours.

## Twelve servers with ten full matches each

| Series | Commit | p99.9 view lag: pooled; median; worst bot machine, ms | Notes |
| --- | --- | --- | --- |
| 1 | 44952ff | 134; 122; 191 | One run. 1,920 us per match tick. |
| 1 | 6425c25 | 117; 110; 156 | One run. 2,102 us. **17 joins were refused by workers at a load of 0.04.** |
| 2 | both | lost | Six runs. The bots' reports exceeded a transfer limit, and the machines were released before that was noticed. None had a violation; two bot machines had seconds below 20 snapshots. |
| 3 | 44952ff | 107, 232, 179; 106, 130, 106; 115, 455, 445 | The order was old, new, new, old, old, new. |
| 3 | 186eb7f | 186, 109, 114; 106, 105, 106; 493, 141, 180 | |

Series 1 found two regressions that no simulation had shown. The new cost model took its first, cold and preempted samples for
the cost of a seat (fixed in 034081c). And the CPU time led to the [lost GSO](tick-cost-0.3.md).

**The goal of 100 ms is missed, and the median bot machine has not improved.** A fifth fewer packets leave a server, and the median view lag
is 0.5 ms lower. The pooled p99.9 of a run follows how late the bots themselves sent, so it measures their hosts more than either release.

Of the 8 ms above the ideal sender at the median, 3.3 to 3.7 pass on the server, and the largest part of that is simulation and the round trip to
a standby. An idle round trip between these VMs is 1.2 to 1.5 ms. Releasing snapshots before replication would gain that, and [is rejected](af-xdp.md).
What remains ours is the wait for an fsync (0.4 ms) and a tick with cold caches (about 1 ms). Neither was attacked, and together they would
not reach 100 ms. Sending was not measured apart from the path.

The earlier target of "8 ms plus the p99 round trip between servers" is dropped, because our own load raised that round trip.

## 4,000 small matches

| Run | Servers x cores | Commit | Failover gap p50 / p99 / max, ms | Outcome |
| --- | --- | --- | --- | --- |
| Rehearsal | 20 x 1 | before the capacity policy | 294 / 667 / 719 | 222 seconds below 20 snapshots: after the loss of nine servers, one core did not carry a node and its tunnel. |
| Rehearsal | 20 x 2 | ef1871c | 151 / 254 / 334 | Passed |
| First | 400 x 2 | ef1871c | 3,001 / 41,468 / 41,561 | **Failed.** [etcd collapsed](zone-loss.md) when the zone was killed. No input or event was lost. |
| Second | 400 x 2 | 4bce6c8 | 504 / 767 / 851 | Passed |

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


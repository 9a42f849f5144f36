# The cost of per-match consensus at peak

**Question.** Voters, witnesses and the control plane's thread replace etcd's three processes, and run on the nodes' own cores.
What does that cost a full cluster?

**Method.** Real processes on a 32-core virtual machine that ran nothing else: five one-core nodes, 40 matches of 64 players,
and one node killed. 4e4d7b94 and 06775c90 ran alternately, three times each.

| Figure | 4e4d7b94 | 06775c90 |
| --- | --- | --- |
| View lag at p99.9, ms | 98.5, 98.7, 100.4 | 101.3, 100.3, 100.6 |
| The same with the failed machine's players, ms | 101.9, 102.5, 103.6 | 106.1, 104.3, 104.1 |
| Failover gap at p50 and p99, ms | 116/180, 116/186, 116/169 | 116/184, 116/185, 115/185 |
| Mean snapshot rate, per second | 59.8, 59.9, 59.5 | 59.3, 59.6, 59.5 |
| Server CPU time per match tick, us | 1,461, 1,413, 1,389 | 1,503, 1,363, 1,412 |
| Event lag at p99, ms | 90.0, 89.6, 89.8 | 90.3, 90.1, 89.9 |
| Time for which the virtual CPUs waited for the host, s | 0.73, 0.21, 0.14 | 0.31, 0.16, 0.15 |

No run had a violation. The gap and the CPU time are unchanged within the spread of the runs. The median lag is 2 ms worse,
and all three runs miss the bound of 100 ms, which 4e4d7b94 missed once. Lag follows the snapshot rate in both columns, so the
cores are at their limit. Which of the changes costs those 2 ms has not been measured.

## With game processes

The same scenario, alternately, before (672a424c) and after (360b9986) each game moved into a process of its own. Each run
followed `control_bench TICKWIRE 200 600 --waves`, whose waiting time is included.

| Figure | Before | After |
| --- | --- | --- |
| Time for which the virtual CPUs waited for the host, s | 9.4, 0.7, 0.8 | 14.0, 1.8, 0.8 |
| View lag at p99.9, ms | 110.6, 99.9, 98.7 | 110.3, 106.3, 103.5 |
| The same with the failed machine's players, ms | 114.0, 103.8, 102.7 | 112.7, 109.0, 106.3 |
| Mean snapshot rate, per second | 56.5, 59.7, 59.9 | 55.8, 57.5, 58.6 |
| Server CPU time per match tick, us | 1,557, 1,380, 1,382 | 1,571, 1,544, 1,469 |
| 200 nodes: last takeover after a zone loss without the store, ms | 147, 527, 178 | 972, 159, 170 |

The two quiet runs before the change match 4e4d7b94, so the 2 ms above are within the spread between machines. Game processes cost
6% and 12% of CPU time in the quiet pairs, and 5 to 6 ms of lag, because the full cores then lower the snapshot rate. The
targets were 5% and 0.5 ms. No run had a violation or an abort.

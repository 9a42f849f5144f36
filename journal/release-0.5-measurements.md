# The release against earlier versions

Real processes on VMs with 32 AMD EPYC cores: five nodes with one core each, of which one is killed, measured for 15 s. Each pair of versions ran alternately on one VM,
and each cell lists three runs. The pairs had different VMs, so compare only within a table. The hosts withheld at most 1.4 s per run. No run had a violation, a refusal or a disconnect.

## Against 746c1906: what the bug fixes cost

`scenarios/peak_failover.toml` with 90% light bots. The new commit is 25a13320. It also has the [speed work](region-capacity.md) that was done between the two, so the fixes' cost is not separate.

| | 8 per core: 746c1906 | New | 10 per core: 746c1906 | New |
| --- | --- | --- | --- | --- |
| CPU per match tick, us | 1,799, 1,825, 1,778 | 1,602, 1,565, 1,594 | 1,627, 1,657, 1,657 | 1,615, 1,563, 1,569 |
| Snapshots/s | 58.9, 59.6, 59.1 | 59.5, 59.9, 59.8 | 47.3, 50.8, 52.1 | 55.9, 58.1, 57.0 |
| View lag p99.9, no client excluded, ms | 111, 103, 106 | 101.6, 98.3, 101.2 | 135, 130, 125 | 112, 105, 107 |
| Failover gap p99, ms | 165, 118, 150 | 135, 136, 165 | 151, 181, 202 | 167, 134, 149 |
| Tick start delay p99, ms | 4.9, 3.5, 4.0 | 2.2, 2.0, 2.6 | 21.5, 20.6, 15.2 | 3.0, 2.9, 2.9 |
| kbit/s per player | 535, 545, 537 | 547, 553, 551 | 460, 488, 495 | 522, 539, 533 |

## Against 0.4.0

The same scenario with full bots in both, because 0.4.0 has no light ones. [Capacity](../docs/capacity.md#matches-per-core) has the figures of the new commit, a67f47bc. These are those of 0.4.0.

| | 8 per core | 10 per core | 12 per core |
| --- | --- | --- | --- |
| CPU per match tick, us | 1,485, 1,423, 1,481 | 1,423, 1,440, 1,396 | 1,315, 1,380, 1,289 |
| Snapshots/s | 60.0, 60.0, 60.0 | 59.9, 59.9, 59.8 | 56.5, 53.9, 57.7 |
| View lag p99.9, no client excluded, ms | 105, 106, 107 | 105, 105, 105 | 114, 116, 111 |
| Failover gap p50, ms | 117, 116, 118 | 116, 116, 116 | 117, 117, 114 |
| Failover gap p99, ms | 182, 186, 186 | 184, 170, 169 | 200, 183, 196 |
| Event lag p99, ms | 85, 87, 86 | 89, 90, 90 | 93, 96, 92 |
| kbit/s per player | 661, 657, 660 | 655, 655, 655 | 620, 593, 634 |
| MiB per match | 9.9, 9.9, 10.0 | 9.0, 8.9, 8.9 | 8.2, 8.3, 8.2 |

At 8 per core the release sends 15% fewer bytes, and fails over 50 ms sooner at the median. **It takes 12% more CPU time** and 40% more memory, and its events are 7 ms later at p99.
An earlier comparison found equal CPU time. It had light bots only on the new side, and no bot on the client's own transport.

## Against the first working version

`scenarios/density.toml` of 82e5896 with 32 matches, which is 8 per core. The new commit is 103cc04e.

| | 82e5896 | New |
| --- | --- | --- |
| CPU per match tick, us | 1,762, 1,819, 1,809 | 1,564, 1,551, 1,577 |
| Snapshots/s | 28.1, 34.5, 31.0 | 59.9, 59.9, 59.9 |
| View lag p99.9, with exclusions, ms | 161, 135, 147 | 100.0, 100.3, 100.3 |
| The same with no client excluded | Not reported | 101.0, 101.1, 100.9 |
| Failover gap p99, ms | 249, 219, 268 | 135, 149, 134 |
| Bytes per snapshot | 1,511, 1,476, 1,485 | 1,141, 1,148, 1,147 |

## The speed goal

It is not met. View lag at 8 per core was within 100 ms in one of the nine runs above, and within 102 ms in all. Neither half of 0.4.0's bytes nor twice its matches per core is near.
[The capacity work](region-capacity.md#what-stands-in-the-way) says what stands in the way.

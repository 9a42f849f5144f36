# What the fixes after 0.3.0 cost on the tick path and in a failover

Real processes on an otherwise idle VM with 32 AMD EPYC cores, on a shared host. The two commits ran alternately, three
times each, with `tickwire scenario run scenarios/NAME.toml --json`. The old commit is 5491534, and the new one dcfed7f.
Later fixes are in the sections below.

| Scenario | Figure | Old | New |
| --- | --- | --- | --- |
| `failover` | Gap p50, ms | 111.9, 111.5, 111.4 | 117.3, 111.9, 111.5 |
| | Gap p99, ms | 190, 179, 180 | 200, 188, 187 |
| | View lag p99.9, ms | 98.8, 99.9, 100.0 | 99.6, 99.5, 99.8 |
| | CPU per match tick, us | 2,005, 2,224, 2,205 | 2,145, 2,415, 2,179 |
| | Downlink, kbit/s | 675, 680, 679 | 677, 676, 679 |
| `peak_failover` | Gap p50, ms | 115.6, 116.5, 115.8 | 115.0, 115.9, 115.7 |
| | Gap p99, ms | 183, 183, 183 | 168, 169, 183 |
| | View lag p99.9, ms | 109.8, 98.1, 98.7 | 103.7, 99.4, 98.3 |
| | CPU per match tick, us | 1,491, 1,436, 1,393 | 1,488, 1,445, 1,396 |

The ranges of the two commits overlap for every figure. The first run of `peak_failover` missed its bounds on view lag
and snapshot rate with both commits. The other runs passed.

## Drains, gray failures and heavy games

The same method, with 5491534 against ebf3861 plus the [trim of each thread's heap](bugs/heap-top-not-returned.md). Every run passed.

| Scenario | Figure | Old | New |
| --- | --- | --- | --- |
| `failover` | Gap p50, ms | 111.8, 118.4, 112.0 | 129.5, 111.7, 111.5 |
| | Gap p99, ms | 186, 200, 188 | 200, 168, 187 |
| | CPU per match tick, us | 2,231, 2,121, 2,064 | 2,572, 2,233, 2,233 |
| `rolling_drain` | Gap p50, ms | 20.5, 20.6, 20.3 | 20.6, 20.5, 20.6 |
| | Gap p99, ms | 28.3, 28.3, 28.3 | 28.4, 28.2, 28.5 |
| | CPU per match tick, us | 2,106, 1,998, 2,092 | 2,335, 2,222, 2,114 |
| `gray_failures` | Gap p50, ms | 331, 35, 306 | 333, 331, 300 |
| | Gap p99, ms | 1,090, 1,049, 1,040 | 1,105, 1,076, 1,108 |
| | CPU per match tick, us | 2,220, 2,151, 2,212 | 2,437, 2,236, 2,211 |
| `heavy_peak` | Gap p50, ms | 134, 148, 149 | 149, 134, 135 |
| | Gap p99, ms | 201, 217, 217 | 218, 201, 199 |
| | CPU per match tick, us | 3,839, 3,576, 3,704 | 3,660, 3,458, 3,675 |

The ranges of the gaps overlap. The median CPU time is 5 and 6% higher in `failover` and `rolling_drain`, whose ranges do not overlap.

## The trim of each thread's heap by itself

ebf3861 without and with that change, by the same method.

| Scenario | Figure | Without | With |
| --- | --- | --- | --- |
| `failover` | CPU per match tick, us | 2,111, 2,322, 2,566 | 2,396, 2,555, 2,357 |
| `rolling_drain` | CPU per match tick, us | 1,953, 2,274, 2,195 | 2,326, 2,358, 2,301 |
| | Resident MiB per match | 28.0, 26.7, 28.1 | 25.4, 25.2, 25.3 |

The medians rise by 3 and 6%, so this change may explain all of the difference above. The runs of one commit differ by up to 22%.
Page faults are not the cause: a node that replicated one match had at most one in 3 s.

## The late fixes

5491534 against eb203e4, by the same method. That commit has the trace of inputs and the check for etcd's alarms before a takeover.

| Scenario | Figure | Old | New |
| --- | --- | --- | --- |
| `peak_failover` | Gap p50, ms | 116.3, 116.3, 116.7 | 115.8, 116.1, 116.8 |
| | Gap p99, ms | 182, 181, 185 | 169, 183, 183 |
| | View lag p99.9, ms | 98.6, 100.1, 98.3 | 97.9, 98.3, 98.5 |
| | CPU per match tick, us | 1,387, 1,461, 1,379 | 1,329, 1,406, 1,403 |
| `primary_and_etcd_leader` | Gap p50, ms | 751, 717, 778 | 666, 572, 570 |
| | Gap p99, ms | 854, 840, 865 | 796, 657, 668 |
| | View lag p99.9, ms | 98.3, 99.1, 99.5 | 101.7, 102.1, 98.2 |
| | CPU per match tick, us | 2,035, 2,101, 1,960 | 1,967, 2,120, 2,022 |
| `rolling_drain` | Gap p50, ms | 20.6, 20.4, 20.5 | 20.4, 20.4, 20.5 |
| | Gap p99, ms | 28.3, 28.2, 28.3 | 28.4, 28.1, 28.3 |
| | CPU per match tick, us | 2,044, 1,920, 1,876 | 2,110, 2,104, 2,371 |

The second old run of `peak_failover` missed its bound of 100 ms, and every other run passed. The median CPU time of
`rolling_drain` is 10% higher, and its ranges do not overlap.

## The release

5491534 against 18e5765, by the same method. That commit has the deferral of takeovers in a partitioned zone, and the comparison of
a record's value in each write.

| Scenario | Figure | Old | New |
| --- | --- | --- | --- |
| `peak_failover` | Gap p50, ms | 115.2, 116.1, 116.8 | 116.0, 116.6, 115.8 |
| | Gap p99, ms | 183, 184, 186 | 184, 184, 168 |
| | View lag p99.9, ms | 98.2, 98.2, 99.0 | 112.4, 98.1, 116.2 |
| | CPU per match tick, us | 1,412, 1,359, 1,356 | 1,529, 1,394, 1,521 |
| `failover` | Gap p50, ms | 111.9, 111.6, 111.8 | 117.3, 111.6, 117.8 |
| | Gap p99, ms | 181, 186, 187 | 194, 176, 195 |
| | View lag p99.9, ms | 99.6, 100.6, 99.0 | 101.1, 100.8, 100.3 |
| | CPU per match tick, us | 2,100, 2,072, 2,046 | 2,436, 2,115, 2,303 |
| Both | Time that the VM's cores waited for the host, s | 0.4, 0.3, 0.3 | 15.8, 0.3, 3.5 |

The first and third new runs of `peak_failover` missed the bound of 100 ms, and every other run passed. The host also withheld CPU time
in exactly those two runs. That may be the cause, but the measurement was not repeated, so it does not rule out a regression.

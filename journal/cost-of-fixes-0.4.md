# What the fixes after 0.3.0 cost on the tick path and in a failover

Real processes on an otherwise idle VM with 32 AMD EPYC cores, on a shared host. The two commits ran alternately, three
times each, with `tickwire scenario run scenarios/NAME.toml --json`. The old commit is 5491534, and the new one dcfed7f.
Later fixes are not in these figures.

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

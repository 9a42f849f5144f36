# Recovery from a short fault, at each load

The target: in every cell no player is disconnected, and the rate is back within 10 s. **On a quiet host it holds after a pause and a kill. It is missed after a stall of
all nodes at 150%, and with two workers.**

## Method

`bench/load_map.py TICKWIRE` on real processes, on one VM with 32 AMD EPYC cores. Each cell has three nodes with a core per worker, and up to four cells run at once.
A load of 100% is 10 full matches or 64 matches of two players per worker. Refused matches are not retried, so the 150% cells carry what the nodes admit.
Rates are mean snapshots per second, with no client excluded. Recovery is the time until the rate stays above 90% of the
one before the fault, and `-` is more than 11 s.

## On a quiet host

bf2a8ee5, one run per cell, while the host withheld 0.7% of the time. A cell has the rate before the fault and at the end, the recovery in seconds, and the changes of primary.
No run had a disconnect, an abort or a violation.

| Size; workers; load, % | Pause | Kill | Drain | Stall of all nodes |
| --- | --- | --- | --- | --- |
| full; 1; 50 | 60 to 60; 0; 5 | 60 to 60; 0; 5 | 60 to 60; 0; 5 | 60 to 60; 0; 5 |
| full; 1; 100 | 60 to 60; 1; 16 | 59 to 60; 3; 18 | 60 to 44; -; 11 | 60 to 60; 3; 18 |
| full; 1; 150 | 37 to 47; 5; 24 | 54 to 57; 8; 28 | 58 to 25; -; 14 | 56 to 46; -; 27 |
| small; 1; 50 | 60 to 60; 0; 28 | 60 to 60; 0; 32 | 60 to 60; 0; 33 | 60 to 60; 1; 27 |
| small; 1; 100 | 55 to 58; 8; 96 | 60 to 59; 9; 87 | 59 to 44; -; 49 | 59 to 60; 4; 73 |
| small; 1; 150 | 49 to 55; 9; 95 | 58 to 60; 8; 84 | 42 to 20; -; 54 | 60 to 37; -; 108 |
| full; 2; 100 | 57 to 59; 1; 38 | 56 to 59; 2; 38 | 57 to 38; -; 22 | 58 to 53; -; 47 |

The drains from 100% on are no recovery failure, if a repeat of the first is typical. There the node gave its primaries away, but had not exited when the run ended, so two cores carried the load of three.
The three stalls were not traced.

## Against 746c1906, on an overloaded host

746c1906 and 464d9e61 ran alternately, three times each. The host's wait for a core summed to 3,479, 1,829 and 1,388 s in the runs of 746c1906, and to 3,324, 1,389 and 1,183 s in the others. That is 18 to 46% of the
VM's time, and it varied within a run. So every cell had less capacity than its label says, and the four cells that ran together rose and fell together, whatever their fault.

| Size; workers; load, % | Fault | Rate before | Rate at the end | Recovery, s | Changes of primary | 746c1906: rate at the end | Its changes of primary |
| --- | --- | --- | --- | --- | --- | --- | --- |
| full; 1; 50 | pause | 30, 58, 57 | 28, 42, 35 | 11, -, - | 20, 6, 11 | 34, 44, 26 | 40, 78, 13 |
| full; 1; 50 | kill | 30, 57, 58 | 24, 46, 38 | 11, -, - | 24, 6, 11 | 39, 31, 46 | 38, 72, 18 |
| full; 1; 50 | drain | 29, 58, 56 | 25, 45, 31 | -, -, - | 14, 8, 7 | 47, 46, 42 | 34, 73, 8 |
| full; 1; 50 | stall | 28, 57, 55 | 25, 38, 39 | 11, -, - | 13, 9, 12 | 50, 46, 43 | 48, 49, 28 |
| full; 1; 100 | pause | 17, 54, 28 | 22, 43, 39 | 5, -, 0 | 11, 14, 15 | 30, 44, 58 | 110, 46, 39 |
| full; 1; 100 | kill | 12, 43, 27 | 20, 47, 43 | 0, 2, 0 | 10, 14, 15 | 41, 39, 52 | 78, 21, 10 |
| full; 1; 100 | drain | 15, 42, 25 | 20, 28, 35 | 3, -, 0 | 24, 7, 6 | 29, 43, 22 | 99, 11, 15 |
| full; 1; 100 | stall | 17, 48, 26 | 21, 46, 46 | 4, 11, 0 | 10, 15, 9 | 34, 48, 37 | 87, 34, 29 |
| full; 1; 150 | pause | 7, 39, 32 | 21, 58, 59 | 5, 1, 1 | 14, 15, 13 | 16, 21, 28 | 178, 6, 12 |
| full; 1; 150 | kill | 14, 53, 45 | 23, 59, 59 | 4, 4, 4 | 11, 16, 10 | 13, 56, 48 | 175, 11, 41 |
| full; 1; 150 | drain | 12, 50, 37 | 21, 40, 58 | 5, -, 4 | 32, 8, 7 | 16, 55, 53 | 172, 9, 11 |
| full; 1; 150 | stall | 7, 43, 42 | 21, 58, 59 | 3, 3, 4 | 13, 17, 11 | 16, 29, 50 | 172, 19, 33 |
| small; 1; 50 | pause | 24, 58, 56 | 25, 59, 60 | -, 1, 4 | 59, 42, 51 | 1, 28, 43 | 1551, 32, 33 |
| small; 1; 50 | kill | 33, 58, 56 | 23, 59, 60 | -, 0, 5 | 63, 36, 51 | 6, 35, 48 | 1135, 39, 36 |
| small; 1; 50 | drain | 29, 58, 56 | 15, 59, 60 | -, 2, 6 | 52, 34, 32 | 6, 29, 54 | 656, 39, 36 |
| small; 1; 50 | stall | 30, 55, 58 | 18, 58, 60 | -, 3, 3 | 51, 35, 49 | 3, 16, 47 | 1237, 218, 391 |
| small; 1; 100 | pause | 0, 34, 39 | 5, 58, 48 | 0, 6, 8 | 108, 80, 99 | 1, 60, 21 | 1115, 881, 276 |
| small; 1; 100 | kill | 1, 33, 24 | 6, 58, 32 | 8, 5, 2 | 91, 73, 93 | 1, 60, 15 | 1058, 719, 56 |
| small; 1; 100 | drain | 0, 55, 26 | 6, 41, 19 | 9, -, - | 87, 39, 45 | 3, 46, 16 | 996, 796, 59 |
| small; 1; 100 | stall | 0, 59, 23 | 4, 59, 58 | 6, 5, 2 | 34, 70, 87 | 6, 55, 1 | 687, 776, 1799 |
| small; 1; 150 | pause | 13, 32, 19 | 26, 23, 31 | 0, -, 0 | 45, 81, 94 | 0, 22, 6 | 1140, 49, 1753 |
| small; 1; 150 | kill | 7, 30, 20 | 24, 23, 34 | 0, -, 1 | 71, 81, 102 | 1, 21, 3 | 924, 49, 1585 |
| small; 1; 150 | drain | 5, 21, 20 | 17, 24, 19 | 0, 10, 2 | 50, 132, 48 | 1, 19, 14 | 891, 50, 82 |
| small; 1; 150 | stall | 4, 21, 20 | 21, 21, 31 | 4, 10, 2 | 73, 104, 108 | 2, 7, 59 | 801, 1403, 776 |
| full; 2; 100 | pause | 21, 21, 53 | 39, 31, 52 | 0, 0, 9 | 22, 21, 37 | 31, 30, 21 | 117, 47, 16 |
| full; 2; 100 | kill | 17, 20, 54 | 31, 32, 54 | 2, 2, 9 | 37, 24, 37 | 44, 39, 43 | 45, 23, 29 |
| full; 2; 100 | drain | 9, 31, 51 | 24, 28, 21 | 0, -, - | 18, 13, 22 | 38, 31, 38 | 20, 21, 27 |
| full; 2; 100 | stall | 10, 34, 57 | 37, 38, 32 | 0, 1, - | 6, 21, 36 | 32, 28, 27 | 62, 45, 28 |

| Of 84 runs | 746c1906 | 464d9e61 |
| --- | --- | --- |
| Aborts; violations | 0; 0 | 0; 0 |
| Most changes of primary in a run | 1,799 | 132 |
| Runs that end below 15 snapshots per second | 18 | 4 |
| Runs without a recovery within 10 s | 37 | 27 |
| Disconnects | 0 | 13 |

- The storms of takeovers are gone.
- The 13 disconnects, and the four runs below 15 per second, are the small matches at 100% in the run that lost 46%. Those had 0 or 1 snapshots per second before the fault. Their cause was not traced.
- These runs do not resolve the recovery time. Full matches at 50% ended below their initial rate here, but not on the quiet host.

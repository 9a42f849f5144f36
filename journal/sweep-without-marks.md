# The sweep without inferred marks

## Problem

The checks marked a failure as a known issue if it had the faults and the symptom of an open bug, and the sweep then passed. A new bug under the same faults got the mark too.
The minimization had a similar gap: it kept any reduction that still failed, so a mild failure could have replaced a violation.

## Options

| Option | Result |
| --- | --- |
| Keep the marks, and narrow them | Not built. Each mark is a second, approximate statement of a bug, and no test shows what else it matches. |
| Stop drawing the faults of the open bugs | Not built. Those faults also find other bugs. |
| Delete the marks, and list the expected failures by scenario file | Chosen. It deletes about 200 lines of the checks. |

The short sweep of the tests has 5 such files in 2,000 seeds. Each seed must fail, and only with the symptoms in its file. A reduction must now keep the number of failures.

The cost is that a change of timing can add or remove a file, and that a long sweep of any game exits with 1.

## Results

Simulated, with the arena. The two rows have different seeds, and the second has the fixes up to 299200a6 and a few later ones.

| Code | First of 20,000 seeds | Failed | Lost inputs, lost events or changed outcomes |
| --- | --- | --- | --- |
| 1418bb65 | 70000000 | 24, and about 30 more with only a mark | None. Two reports of a deleted event were errors of the check. |
| After the fixes | 71000000 | 39 | None |

| First failure of those 39 | Seeds | Cause |
| --- | --- | --- |
| A late resumption | 21 | Not traced one by one. Those of the short sweep wait for a level load or a throttled link. |
| A request without an outcome | 5 | The three that were traced in the first row were chosen ids in recovery mode, while a node was down. |
| The match neither ends nor aborts | 4 | In the first row, nearly all were [a drain that waits for its match](bugs/drain-waits-for-stalled-match.md). |
| Under 20 snapshots in a second | 4 | Not traced |
| A refusal above the minimum rate | 2 | Not traced |
| No match was created in the run's time | 2 | Not traced |
| An abort | 1 | Its game wrongly declares determinism. |

The minimized files of 34 of them also fail at 1418bb65. Those of 71001970, 71002504, 71005938, 71014072 and 71016499 pass there. Four were run with 100
seeds each. They failed 48, 0, 18 and 10 times at 1418bb65, and 43, 1, 24 and 13 times after the fixes, so they show no clear regression. 71002504 was not compared.

The first row also found [a standby that missed a decided record](bugs/standby-misses-decided-record.md).

## What the fixes cost at peak

Real processes: `peak_failover` for 15 s with 32 matches, which is 8 per surviving core, and 90% light bots. The versions ran alternately on an otherwise idle VM.
All eight runs passed.

| | 1418bb65 | 299200a6 |
| --- | --- | --- |
| CPU per match tick, us | 1,545, 1,473, 1,465, 1,461 | 1,458, 1,514, 1,462, 1,677 |
| CPU time that the host withheld, s | 5.1, 0.1, 0.1, 0.2 | 0.1, 0.3, 0.1, 5.9 |
| View lag p99.9, ms | 99.0, 99.2, 99.2, 97.7 | 99.0, 98.0, 98.0, 98.5 |
| kbit/s per player | 551, 555, 553, 555 | 552, 551, 552, 550 |

The difference is within the noise, although inputs are now acknowledged from two disks. The input lag of the reports is still that of replication.

# Placement by the traffic of machines

## Problem

Real machines got 7 to 16 primaries where the mean was 10. Placement compared the CPU load of single
workers, and a fast machine looks idle while its network is as full as any. Counting per worker is not
enough either: eight workers that each have one or two matches are a machine with 8 to 16.

## Finding a machine's workers

| Option | Judgement |
| --- | --- |
| Shared memory within a node | Misses the other nodes of the machine. |
| Order the worker keys by machine, and probe whole machines | A sample of 32 keys would cover one large machine, and so offer no standby. |
| **A second key per worker, under its machine** | One write and one list at the start. The workers then report changes to each other directly, so a probe stays one call. |

The measure is seats times tick rate, not bytes: it is known before the players join, and a burst of
creations is over by then.

## Results

Simulated, with machines of three speeds and a mean of 10 primaries. The shapes are those of
`tests/node/placement_test.cpp`, on 16 machines:

| Score | Primaries per machine |
| --- | --- |
| CPU load alone | 4 to 19; all four shapes fail |
| The worker's own traffic alone | 7 to 14 in one shape of four |
| 3/4 the machine's mean, 1/4 the worker's own | Within 8 to 12 in all |

On 50 machines, by nodes x workers per machine:

| Samples | 1 x 4, 200/s | 2 x 2, all at once | 4 x 1, 200/s to one node | 1 x 8, all at once to one node |
| --- | --- | --- | --- | --- |
| From random positions, 16 uses each | 9 to 11 | 8 to 12 | 8 to 11 | 7 to 12 |
| Each continues the last, 8 uses each | 9 to 11 | 9 to 12 | 9 to 11 | 9 to 12 |

A weight of 1/2 for the worker's own traffic gave up to 13, and so did 6 probes instead of 8. Twelve probes
gained nothing. Before, a sample was used for 10 s however many matches it placed, so a backend that
used one node would have put 2,000 matches on 32 workers.

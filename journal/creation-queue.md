# Creations that lengthen their own queue

## The problem

The fleet model at a hundredth of its size (40 nodes, 100 matches, a store of 77 requests per second) began to miss the 2 s resume.
All figures are simulated: `scenario sim scenarios/fleet.toml` with those three values, seeds 71 and 1 to 6.

A wrong guess: the new verification of records, whose 100 reads a second do not shrink with the model. Fewer reads for a slow
store changed nothing by themselves.

Counting the store's requests by priority showed 15 to 36 reads a second at the priority of a failover, for nine seconds before any
fault. A spare that is seeded but not listed reads the key every 200 ms once its seeder has been stalled for 300 ms. During a creation
that only means that the write is waiting in the store's queue, which these reads lengthen. Release 0.2.0 had the same loop.
The reads of the store's identity at the start were probably enough to enter it more often.

| Variant | Runs with a late resume | Longest gap, ms |
| --- | --- | --- |
| 0.2.0, seeds 1 to 6 | 1 of 6 | 3,631 |
| Before | 7 of 7 | 5,450 |
| Fewer verifications for a slow store | 6 of 7 | 4,939 |
| **The spares of a creation wait 2 s longer** | 0 of 7 | 1,452 |
| Both | 0 of 7 | 1,295 |

The longer wait was kept alone, since the other rule would delay the restoration of a deleted record. A spare still reads at once
if its seeder falls silent. Only a creator that sends but hears nothing is noticed later, before any player has joined.

## A priority instead of the timer

The 2 s are a special case, so `ConfigChannel::refresh` was given a priority instead: the spares of a creation read after the usual
300 ms, but at the priority of a sweep unless their seeder is silent. The same model, simulated, with seed 71 and seeds 1 to 199:

| Variant | Runs with a late resume | Median of the longest takeover gaps, ms |
| --- | --- | --- |
| Neither (seeds 71 and 1 to 39) | 34 of 40 runs failed a check | 3,064 |
| **The timer** | 5 of 200 | 1,297 |
| The priority | 11 of 200 | 1,306 |

The medians of the last two rows are those of seeds 40 to 199. The difference in late resumes is small enough to be chance, but the priority
gained nothing, and it needs the same test for a creation as the timer does. So the timer stays. Neither removes every late resume: with the timer,
seeds 110, 119, 125, 131 and 180 have one.

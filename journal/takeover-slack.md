# The slack for a failed machine

## Problem

With all four workers at 90% load and refusing joins, a kill left one with twice the work, and its slowest client
with 7.5 snapshots/s and 2 s of lag ([promise-check.md](promise-check.md)). Admission kept a fixed slack of 10 or 20%.
The loss of one of three machines adds 50% to the cost of sessions, and that of one large match can add 100%.

## Options

Simulated, by `FullClusterTest`: a snapshot costs 1 ms, players join until all workers refuse, and a node is
killed. Each cell is the players admitted, and the slowest client's snapshots/s from 2 to 4 s after the kill.

| Admission | 4 nodes, 4 matches | 3 nodes, 12 matches | 4 nodes, 12 matches, one standby | The same, two standbys, 1 ms per tick |
| --- | --- | --- | --- | --- |
| A fixed slack | 172, 11 | 117, 15.5 | 167, 0 | 88, 18 |
| The takeovers of the worst machine count | 92, 20 | 78, 20 | 120, 0 | 45, 20 |
| And the replacement of an only standby | | | 100 to 125, below 19.5 on 5 of 12 seeds | |
| And full standbys stop joins, and standbys are spread | 92, 20 | 78, 20 | 132, 20 | 55, 20 |

The last row holds on 20 seeds, with 19.5 in 9 of the 80 runs, which is the rounding of a 2 s window. The cost is
capacity at the minimum rate: a quarter to a half with these costly snapshots on three or four machines. With the
arena's costs, five machines and more are hardly affected, because the limit of 0.8 still applies.

- The zeros were a fault of their own. The empty seats of new matches counted against the replacement of a standby,
  so a match with one standby stalled on a worker that was half idle. Replacements now see only the current load.
- A local rule is not enough. A worker stops its own joins in time, but the matches that it stands by for go on
  growing. So a standby reports that it is full. The primary acts on that only once it has lowered its own rate:
  promise 5 forbids a refusal by a worker that is not overloaded.
- Counting every standby as a certain takeover was not built. It doubles the slack, and the two standbys of a match
  already share the takeovers by load.

## Even takeovers

Forty-eight empty matches on five nodes, one of which is killed. Runs in which a node ended outside 11 to 13
primaries, simulated:

| Change | Runs |
| --- | --- |
| None | 10 of 40 |
| Standbys whose primaries share a machine count twice in the placement score | 6 of 40 |
| They count four times | 13 of 40 |
| They count twice, and also 2 to 9 times in the load | 8 to 12 of 60 |
| Only matches with sessions measure the cost of a snapshot | 3 of 60 |
| That, and they count twice | 0 of 60 |

The first three guesses were about the placement. Printing each worker's unit costs showed the cause: the tasks of
empty matches, with a seed now and then, counted as snapshot time without a snapshot, so one worker believed a match
to cost 0.087 and another 0.057.

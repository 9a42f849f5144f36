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
| And standbys are spread | 92, 20 | 78, 20 | 132, 20 | 55, 20 |

With players admitted up to 0.95 with takeovers, 3 of 90 runs of the first three columns fell to 18.5 or 19; at the final
0.91, none of 90. The heavy game still falls to 18.5 on 4 of 30 seeds at either limit, on a worker at 0.97 to 0.98;
the cause was not found. The cost is
capacity at the minimum rate: a quarter to a half with these costly snapshots on three or four machines. With the
arena's costs, five machines and more are hardly affected, because the limit of 0.8 still applies.

- The zeros were a fault of their own. The empty seats of new matches counted against the replacement of a standby,
  so a match with one standby stalled on a worker that was half idle. Replacements now see only the current load.
- A worker stops its own joins in time, but the matches that it stands by for can go on growing, past the seats
  that were counted at their creation. "Keep slack for the takeovers of a failed machine" therefore let a standby report that
  it is full, and its primary refuse joins. "Let only a worker's own load refuse a join" removed that. Promise 5 lets a worker
  refuse only when it is overloaded itself, and with that condition the report changed no outcome on 30 seeds. The gain
  that was first credited to it came from spreading the standbys. The failure model lists the case that remains.
- Counting every standby as a certain takeover was not built. It doubles the slack, and the two standbys of a match
  already share the takeovers by load.

The slack first applied at any load. Three real nodes then refused the 31st match, and dropped to 20/s, while all 30 held 60/s at
a load of 0.87. It now counts only once the work no longer fits at the full rate. The arena, whose load at 20/s is
about 60% of that at 60/s, loses no protection by that. A game whose cost is mostly simulation does.

## Bursts

| Symptom | Cause | Change |
| --- | --- | --- |
| `overload`, simulated, ended with 5, 8 and 9 primaries, and then handed three over | Two workers filled with primaries, and had no slack left for the third one's standbys | A new primary also counts the takeovers of the standbys that are about to come. Six seeds then end with 8 or 9 on each. |
| Real: 224 and 288 players of admitted matches were refused | A snapshot costs more at 20/s than at 60/s | New matches stop at 0.85 instead of 0.9: 18 to 95 in five runs, and 60 without any slack for takeovers |
| Real: 33 matches created within 1.5 s on three nodes had 1 and 10 refusals, though all fit at 60/s | During the joins a tick cost 129 us instead of 88, a snapshot 22 instead of 12.5, and a message 4.6 instead of 2.1 | A creation waits until the wave has passed, and nine tenths of its samples are discarded. No refusal in two alternating runs. |

A wave that raises the sessions by half is exempt from the slack for its first 1.5 s. An exemption for every wave let repeated
small ones fill a cluster to 15 snapshots/s after a kill. Leaving such joins unanswered until the costs have settled would be
exact, but clients take an unanswered join for a failed primary.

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

# Which standby takes over, and the tail of the failover gap

## Problem

In `density`, one of five one-core nodes dies, and 48 matches must fit on four. Real runs had a failover
gap of 170 to 240 ms at p99, and 283 to 399 ms on a busy machine, against a bound of 250 ms.

The node logs of one run (real, p99 of 296 ms) showed that the protocol was not the tail: each takeover
took 3 to 8 ms. Three other things were.

1. The first standby always led, and placement had made one node the first standby of six of the nine
   matches. The nodes ended with 18, 11, 10 and 9 primaries, and the first fell to 20 snapshots/s.
2. All 29 replacement standbys were seeded on the same workers while the new primaries caught up.
3. A worker that ran 10 ms late counted as paused, and waited 50 ms more, up to twice. Two nodes
   removed the dead standby 65 to 125 ms later than the others.

## Choosing the standby

| option | outcome |
| --- | --- |
| Compare the loads that standbys report every 100 ms | Not built. All takeovers of a machine see the same loads, and choose the same worker. |
| The primary assigns a successor in advance | Not built. It sees only its own worker's matches, and a machine has many workers. |
| The standbys bid during the seal, and a claim counts at once | Chosen. It costs half a round trip when the first declines, and one when both do. |

The table gives the most primaries on one node after the kill, for 48 matches on five nodes, where 12 is
even. Simulated, with 16 players per match; four seeds with the matches created over 5 s, and four at once.

| build | most primaries on a node |
| --- | --- |
| The first standby leads | 14, 14, 16, 15, 14, 13, 14, 16 |
| Bids | 12, 13, 12, 13, 13, 13, 13, 13 |

A wrong guess: the first test had one player per match, and ended with 14 and 10. The bids compare load,
and a standby more or less outweighed such a primary. The load now includes the promised seats of a new
match. The choice is greedy and between two workers, so an uneven start, as after a burst of creates on
a cold cluster, can still end at 14.

## The other changes

| change | gain by itself |
| --- | --- |
| The first standby reads the key after 60 ms of silence | One etcd read less after the timeout: 1 to 8 ms in the simulator, and 10 to 25 ms on 12 machines. |
| A standby runs every 20 ms during a silence, and only 50 ms without running count as a pause | Standbys that are 25 ms late no longer add 50 ms. |
| A worker over 20% load replaces one of two standbys after 30 to 200 ms | Not measured by itself. |
| A spare keeps its timer when it learns that it is listed | 100 ms, if its seeder dies just after the proposal. |
| A replica that catches up is ahead of other matches by 10 ms at most | With 2 ms per tick and a backlog of 1.5 s, the worker's other matches no longer stop for the whole backlog. |

The shorter grace could cause false failovers. With five busy loops per core, 10 small matches and 22 s
(real, one run each), the old and the new build had none at a timeout of 100 ms, and 0 and 1 at 50 ms.

## Result

Real processes, `density` with `--set duration_s=2.5 --set warmup_s=6.5 --set fault.at_s=0.5`, on an
otherwise idle AMD EPYC (Zen 5) VM. The new build also has the lower tick cost of the same period, so the
gap's gain is not from these changes alone. The old build ran once, with a warm-up of 7 s.

| build | primaries per node | gap p50, ms | gap p99, ms | gap max, ms |
| --- | --- | --- | --- | --- |
| Old | 18, 11, 10, 9 | 165 | 296 | 401 |
| New, seed 31 | 13, 12, 12, 11 | 132 | 218 | 265 |
| New, seed 32 | 13, 12, 12, 11 | 133 | 217 | 317 |
| New, seed 33 | 13, 12, 12, 11 | 117 | 201 | 264 |

The gap includes the client's own outages, of up to 60 ms on each side of the failover.

## Successors assigned in advance

The bids are greedy: each match goes to the less loaded of its two standbys, in the order in which the takeovers happen. At peak, one
match too many saturates a survivor until the balancer has moved it again, and each move costs its new worker about 50 ms of encoding.

The first table rejected an assignment because a primary sees only its own worker's matches. That is right for a machine with several
workers, so the assignment has a limit. `plan_successors` minimizes the highest load by moving chains of matches, and each assigned standby
learns its worker's planned load. It claims the match below that load, and bids as before above it. The standbys need not agree on the
assignment: it is one flag in the bid, and two flags or none leave the decision to the loads.

| Simulated: 40 matches on five nodes, 2 ms apart, one paused. 10 is even. | Most primaries on a survivor, eight seeds |
| --- | --- |
| Bids | 10, 11, 11, 11, 10, 11, 11, 11 |
| Assignment | 10 in all |

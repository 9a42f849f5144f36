# The failure timeout

## Problem

The failover gap is the failure timeout plus about 20 ms, and the target is 250 ms at p99 on links
that add outages of their own. A shorter timeout causes false failovers. These are safe, but each costs
the players a gap and the match a replica.

## What keeps false suspicions from becoming failovers

- Both standbys must have lost the primary, so loss on one link is not enough.
- A replica that ran more than a tenth of the timeout late waits half a timeout before it suspects
  anyone. It does so at most twice in a row, or an overloaded standby would never take over.
- A primary counts a standby's silence from the first unanswered message, not from the last answer,
  so its own delays do not count.

## False failovers against the timeout

There are no faults in these runs, so every primary change and every removal of a standby is false.
All had 10 small matches on 5 nodes, and no violation.

Real processes, on 14 cores of an AMD EPYC (Zen 5) VM, 55 s or 9.2 match-minutes per cell, one run
each. In the second column, 56 busy loops share the cores with the nodes at the same priority.

| timeout | primary changes, idle cores | primary changes, four busy loops per core | worst tick delay with busy loops |
| --- | --- | --- | --- |
| 30 ms | 0 | 47 | 388 ms |
| 50 ms | 0 | 12 | 223 ms |
| 100 ms | 0 | 0 | 97 ms |
| 200 ms | 0 | 0 | 82 ms |

Simulated, with independent loss on the links between nodes, 20 match-minutes per cell. No cell had a
primary change; the figures are standbys that were removed needlessly.

| timeout | 1% loss | 5% loss | 15% loss |
| --- | --- | --- | --- |
| 20 ms | 0 | 2 | 308 |
| 30 ms | 0 | 0 | 103 |
| 50 ms | 0 | 0 | 10 |
| 100 ms | 0 | 0 | 2 |
| 200 ms | 0 | 0 | 0 |

## Decision

The default is 100 ms, and `--failure-timeout-ms` changes it. Scheduling delay causes false
failovers; packet loss did not. At 50 ms, a starved machine had 1.3 per match-minute, and the
worst tick delay was twice as long. On idle cores 30 ms held, but 9 match-minutes without an event
only bound the rate to about 0.3 per match-minute at 95% confidence, which says little about a fleet.

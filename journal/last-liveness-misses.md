# The last liveness misses of the sweep

## Problem

One or two seeds in 100,000 missed a liveness check, so a new range of that size often failed. At such a rate
a sweep says almost nothing about one change. Each failing scenario was therefore kept as a file and run with
hundreds of other seeds, where it misses up to 44% of the time. Sweeps that skip all seeds but those with, say,
20 ticks/s and a disk fault found the rarer kinds. All figures are simulated unless marked.

## A client restarts during an etcd election

A token needed a working primary, so the election, the request and the handshake added up. The table has the
misses in 600 runs of six scenarios, named by their sweep seeds at 4486df6. Each row adds to the ones above.

| Change | 4109805 | 4119034 | 5048925 | 7044073 | 7095953 | 10237354 |
| --- | --- | --- | --- | --- | --- | --- |
| None | 40 | 11 | 24 | 68 | 198 | 38 |
| A standby that has lost its primary issues tokens for 3 s | 25 | 8 | 0 | 42 | 13 | 38 |
| It admits the waiting joins when it takes over | 27 | 7 | 0 | 8 | 12 | 15 |
| A backend's read is repeated within 100 ms of an election | 10 | 4 | 0 | 7 | 11 | 18 |
| A read waits beside a failover's write, to notice the election's end | 9 | 6 | 0 | 0 | 10 | 14 |
| A worker that does not know the match asks all others, if there are under 32; a join goes to a worker's most advanced replica | 0 | 0 | 0 | 0 | 3 | 4 |

The first guess, that the token alone was the cause, explained two thirds of the misses.

- **Not chosen: the receiving node issues the token from its cached record.** It may run another build, whose schema
  hash it lacks, and it cannot tell how old the cache is. A replica knows when the match last released a tick.
- **Cost.** A token can now be issued for a match that is then aborted; the client is refused when it connects. The
  fleet model that loses a zone and etcd's leader (200 nodes, a store 20 times slower, seeds 1 to 3) had longest gaps
  of 1,591, 1,612 and 1,543 ms before, and 1,584, 1,686 and 1,692 ms after.

A client that knows none of the new replicas was a second kind. Asking the token's other machines after 0.5 s instead
of 1 s, if nobody has replied, did not help by itself (12 misses in 1,500 before, 16 after). Repeating a lost hello after
80 ms instead of 250 ms did (2).

## Handovers at 20 ticks/s

A primary does not tick while its handover is undecided. At 20 ticks/s, a stall of 100 ms across the end of a second is
already a miss. Misses in 1,000 runs, with a full disk as the cause:

| Change | 4171652, a new client | 12% of etcd's requests lost | etcd up to 140 ms slower, disk full for 0.4 s | The same for 1.4 s |
| --- | --- | --- | --- | --- |
| None | 5 | 13 | 14 | 14 |
| Wait up to 800 ms for a quick etcd and for clients that have not sent to the successor; start after a tick | 2 | 10 | 0 | 30 |
| Three quick repeats of the write | 2 | 8 | 0 | 30 |
| Wait for a validated address instead | 0 | 0 | | |

The wait only moves a handover whose etcd stays slow: the last column rose because the stall now falls near the end of a
second. That limit remains. Three mistakes of this change were found by later sweeps: unsaved events skipped the wait for
clients, a passive standby looked ready, and an urgent handover was cancelled if its reason paused (34 misses in 500, against
6 before the change and 2 after the fix).

**Not built: ticking on during the write.** The record would name a successor first, and the primary would then pass the
match on directly, in one round trip. That removes etcd from the stall, but adds a configuration that exists only between
two revisions, and with it a new safety rule and a new record format.

A heavy game at 20 ticks/s also encoded only every second tick while it caught up, because the 25 ms between such
snapshots were counted from the end of a tick. Counting from its start took seed 8247290 from 17 misses in 300 to 1.

## A crash on a replaced primary

In 4042439 a replaced primary and its successor both ran the crashing input: 73 of 1,000 runs lost two nodes. Now a primary
whose standbys are sealed runs no tick, and a successor takes a late notice. One run of 1,000 was left, where the standby
dropped the notice because its sender had just re-elected itself; that is fixed too. A late notice names the player and
the input, so it cannot evict someone else, and it never aborts a match.

## A game that never returns

The next primary runs the same input 120 ms later, long before a loop can be told from a slow tick.

| Option | Outcome |
| --- | --- |
| Blame the tick at the failure timeout | Not built: one slow tick would evict a player or abort a match. |
| Jump out of the game from a signal handler | Not built: the game may hold the heap's lock. |
| The next primary holds back that player's inputs until there is a verdict | Not built: more state, and no help for a loop in `step`. |
| The stalled worker keeps its standbys waiting, by a timer on its CPU time | Built first. It missed a tick that blocks, which hung four of five real nodes, and on a busy core it warned too late. |
| The same, by a monitor thread | Chosen. It counts handled interruptions, so a pause is not blamed on the game. |

With real processes and the first version, the player was evicted 1.03 s after sending the input in three of three runs.
ThreadSanitizer showed that the send batch could allocate in the signal handler, as it always could after a crash.

## Checks that changed

| Check | Before | Now |
| --- | --- | --- |
| Which replicas a kill took | A standby was dated from the commit that listed it, so a rightful abort looked unexplained (5026466: 132 of 300 runs). Any replica from up to 500 ms after the kill counted. | Its node reports its seed. It counts only if it existed before the restart. |
| Two lost replicas, or the loss of the only standby | Only observed configurations counted (9055649: 7 of 300). | A proposal counts too while it is undecided, because it may have committed and it restricts acknowledgements. This covers a removal during an etcd outage (20 of 100 runs of such a scenario). |
| A standby is promoted while it is cut off from the clients | The rate check applied (11359682: 18 of 300). | The fault has hit the primary, so its clients are excluded until 2 s after its start. They must resume within 2 s of the promotion, which is a new check. |
| A later fault excuses a missed resume | Any fault of the primary did, even a clock jump of 1 ms. | Only an outage of a working primary does. A drain or a disk fault does if the client had resumed. |
| What disables a replica or a machine | Any `slow_network` or `cpu_overload`; a clock jump made a machine unhealthy. | `slow_network` from the failure timeout on, `cpu_overload` from a quarter of a worker. A machine with a clock jump or a slow network is healthy. |

The first three accept runs that failed before. A second reader found the last two, which are stricter.

## Sweeps

Each range was new when it ran. None had a violation.

| Seeds | State | Missed checks |
| --- | --- | --- |
| 8,000,001 to 8,400,000 | 4486df6 | 1 |
| 9,000,001 to 9,100,000 | Tokens and handovers | 2, both of the checker |
| 9,100,001 to 9,400,000 | Crash notices and the first three checks | 3: the cancelled handover, and two slow searches of a client |
| 9,400,001 to 9,600,000 | The earlier fallback | 0 |
| 9,600,001 to 9,700,000 | Quicker hellos, stricter checks | 0 |
| 20,000,001 to 20,200,000 | 972f5d3 | 1 |
| 21,000,001 to 21,150,000, and 22,000,001 to 22,050,000 | b5f8b60 | 2. One is fixed: a waiting join of a client that had restarted replaced its new session. |
| 23,000,001 to 23,400,000 | 0831e29 | 3, none in the first 100,000 |
| 24,000,001 to 24,100,000 | 116e7ae, with the simulator's new CPU costs | 1: 24070931, a late resume that was not analysed |

The last 1,200,000 seeds had 7 misses, against 12 in the last 1,150,000 before. So the known kinds became much rarer, but the
total fell by less than half, and a range of 100,000 still fails about one time in two or three. These are not fixed. Their causes are read
from the traces.

| Seeds | Miss | Likely cause |
| --- | --- | --- |
| 20068110, 21107423 | No view after 2 s, in under 1 of 300 runs of each scenario | With one standby, the primary failed before the clients had heard of a new one. A referral and a path validation take about five round trips of 200 ms, at 8% loss. Repeating the path response might help. |
| 23142384 | No view 2 s after a drain began | The wait for a quick etcd moved the handover to 1.1 s, and etcd's leader failed during it. This is a cost of that wait; a shorter one for drains would avoid it. |
| 23273039 | A restarted client had no view after 1.5 s | Two primaries and the etcd leader failed, and the game needed 70% of a worker while it caught up. |
| 23312003, 10154792 | 18 snapshots in a second | At 20 ticks/s and 70% load, with a standby lost, a release can be 100 ms late. |

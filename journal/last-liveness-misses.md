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

Those 1,200,000 seeds had 7 misses, against 12 in the 1,150,000 before. So the known kinds had become much rarer, but the
total fell by less than half. The next sections are about those seven, and about two findings on real processes.

## A crash during another fault

A crashing input on a primary that was cut off took two nodes, and in one of 11 real runs that aborted an unrelated match: the
successor crashed before that match had replaced its replica on the first node. The wider cause is that a takeover had to seal
both standbys, so any crash that met another failure aborted the matches with a replica on each.

| Option | Outcome |
| --- | --- |
| Tell a standby about each input before it runs | Not built: a round trip in every tick. |
| Clients relay the crash notice | Not built: it is slower than the takeover, and the culprit need not relay it. |
| A successor holds inputs back until its worker's other matches are repaired | Not built: it delays every failover. |
| A primary stops ticking once nothing has answered for half a failure timeout | Built. The second node is lost only for an input in about the first 70 ms, instead of 500 ms. A spare's answer counts, so a match with one standby ticks on while that is replaced. |
| Each replica of a crashing process sends its last tick, and a standby that holds it needs no seal | Built. It covers every worker of the process. |

Aborted matches with both changes, on four nodes of two workers with eight matches:

| Faults | Runs | Before | After |
| --- | --- | --- | --- |
| The primary is cut off, and a player crashes the game | 300 simulated | 9 | 0 |
| The same | 6 real | 0 | 0 |
| A standby is killed, and a player crashes the game | 300 simulated | 869 | 0 |
| The same | 5 real | 18 | 0 |

The first version never counted a silent standby again. With no free machine for a spare, both standbys then waited forever, in 8 of the
next 100,000 seeds. The watchdog sends no exit notice, because a tick that it has given up on may still return.

## A kicked client that timed out

Both causes need a client that does not poll for 10 s, after which the server has dropped its session. The reply to its search
read the reason from the seat, which the next player had overwritten; a replica now keeps its last 384 reasons. One that was
seeded after the kick still has only the seat. And an added link delayed what had waited in the socket once more, so the
client's own timeout came first.

## The seven seeds

Misses of each seed's scenario with other seeds. The causes come from traces of each client's datagrams.

| Seed | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| 24070931 | A restarted client's token took 1.3 s. The node asked the cached members in turn, and each failed one cost a timeout and a growing delay. | From 100 ms on, all members are asked. | 0 of 1,500 | |
| 23273039 | The same, and a join that asked the standby only every 250 ms once the old primary had sent a cookie. The guess that catching up was the cause was wrong. | The same | 35 of 3,000 | 7 of 3,000, with a quicker first request |
| | | Hellos and the first three requests are 80 ms apart, and a late join answers a challenge at once. | | 0 of 6,000 |
| 20068110, 21107423 | A lost search request cost 250 ms, and a lost path response 100 ms and a round trip. | The same intervals, and the response is repeated. | 5 of 3,000 | 0 of 12,000 |
| 23142384 | The random delay and the wait for a quick etcd started a handover after 1.1 s, and an election took the rest of the 2 s. | Both together take at most 700 ms. | 174 of 3,000 | 2 of 6,000 |
| 23312003 | A match that caught up was ahead of the others for 10 ms from the start of its last tick. With ticks of 17 ms, they waited for up to 45 ms. | It counts from the end. | 33 of 3,000 | 8 of 3,000 |
| 10154792 | Not reproduced. Its seed no longer gives a heavy game. | | 0 of 1,500 | |

One run of 23142384 showed another fault. A passive standby saw a waiting join in its last simulated tick, and reported it until its
next state, 500 ms later. That is longer than the 400 ms after which a primary hands over.

Filtered sweeps then found 34226283, where only a replaced standby answered a client, which made it wait 1 s before it contacted its
token's other machines. Their hellos now leave after 0.5 s in any case: 7 misses in 4,000 before, 2 after. At 2a4aab7 it had 1, and
163 aborted matches instead of 3.

## What remains

Each range was new when it ran, and none had a violation. A filtered range runs only its seeds of one kind.

| Seeds | State | Missed checks |
| --- | --- | --- |
| 30,000,001 to 30,100,000 | 479d88c | 8, all from the first version of the exit notice |
| 30,100,001 to 30,200,000 | 2c52ae2, before a rebase | 0 |
| 30,200,001 to 30,500,000 | 2c52ae2 | 0 |
| 31,000,001 to 31,050,000, each with an added `game_crash` | 2c52ae2 | 0 |
| 32,000,001 to 33,000,000, the 69,245 with 70% load | 2c52ae2 | 2; 1 at 2a4aab7 |
| 33,000,001 to 33,700,000, the 69,830 at 20 ticks/s | 2c52ae2 | 3; 1 at 2a4aab7 |
| 34,000,001 to 34,500,000, the 87,283 with distant clients and at least 5% loss | 2c52ae2 | 2 |
| 30,500,001 to 31,000,000 | 030f93b | 0 |
| 35,000,001 to 35,500,000 | 9e68f9f | 3. One is fixed: in 35441926 a replaced primary refused a join as full from its outdated seats. That refusal now needs a tick that ran in the last 300 ms and is replicated. Keeping that tick per client failed: two clients in one slot of the refusal cache evicted each other forever. |
| 35,500,001 to 35,800,000 | 58f4ecf | 3 |
| 35,800,001 to 35,900,000 | 297bd87 | 1 |

The ranges from 35,000,001 on include the long faults of ef3710d. The replicas alone, where half of the kills send exit notices, kept their invariants on 32,000 seeds. These misses are not fixed:

| Seeds | Miss | Cause |
| --- | --- | --- |
| 35521852 | Three matches resume 4.7 s after their only other node is reachable again, in 11% of its runs, as at 2a4aab7 | That node had restarted while it heard nothing for 8 s. Probably its registration waits out a backoff; not traced. |
| 35652318 | 18 snapshots in a second, in none of 200 other runs | Two false takeovers, at 14% loss between nodes and ticks of 35 ms. |
| 35682003 | 18 snapshots in a second, in 2.5%; none of 200 at 2a4aab7 | Not traced. It comes over 1 s after the only standby was replaced, at 20 ticks/s. |
| 33204897, 33346325, 35897728 | 17 or 18 snapshots in a second, in 11%, 4% and 1.5% of their runs | A full disk, a slow etcd and 20 ticks/s: the limit of [handovers](#handovers-at-20-tickss). The shorter wait moved the second one's stall onto the end of a second; it had 0.4% before. |
| 35278971 | 19 snapshots in two seconds in a row, in 1.4%; 3.4% at 2a4aab7 | Not traced. The game needs 71% of a worker at 30 ticks/s, and has one standby left on a link with jitter. |
| 23312003, 32899539, 33344519, 35475492 | 18 snapshots in a second, in up to 2% | At 20 ticks/s, a tick of 17 to 36 ms delays an acknowledgement on the standby and then its release on the primary. Only a second thread would avoid that. |
| 32927953, 34170741 | A restarted client has no view at 1.5 s, in 58% and 1% of their runs; 30% and none before the shorter wait | It had resumed. Then a drain's handover met an etcd election, which has 2 s. The check requires a view in the last 500 ms, and excuses only a fault of the primary that starts after the restart. It was not changed. |

# The independent check of the promises for 0.5

A model that wrote none of the product's code listed the promises, read the code for weak points, and applied faults to real processes.
It changed no product code. The harness is outside this repository. An [earlier pass](#the-earlier-pass-up-to-0f0d9150) ended at 0f0d9150.

**At the last checked commit, ac452dcd, no acknowledged input, saved event, confirmed command or result was lost, and no view was
wrong.** Findings 10 and 11 are open, and one run on saturated cores had gaps of up to 3.1 s.

Everything here is measured on real processes. Up to six clusters shared four to seven cores of a busy 32-core VM, so the runs judge
answers and not speed. The release was built by GCC with `-O3`, and 0.4.0 (4e4d7b94) with `-O2`.

## Promises and rules

The game emits an event for every call into it, and a digest for every tick. Its other objects are functions of the tick, so a client can
verify each view. A backend and real clients record every request, input, view and event. The checker compares that record with each match's
final events, and with the real-time order of the responses.

| Promise | Rule |
| --- | --- |
| 1. Acknowledged inputs apply once, in order. | A session's applied inputs are a prefix of those that it sent, and include all acknowledged ones. A match that a fault has aborted may lack the last. |
| 2. Saved events arrive once, in order. | A client gets the events of its audience without a gap from its join on, and all of them before `match_ended`. Each is in the result. Every page equals the final events. |
| 3. A view is one real tick. | Ticks increase. The digest is that tick's, each object has its computed value, and hidden fields are zero. The view changes lead from the previous view to this one. |
| 4. Play resumes within 2 s. | No longer gap follows a tolerated fault, except a throttled or degraded link or a stopped game. View lag is not checked. |
| 5. Overload degrades in order. | Only the fault cases of earlier releases check this. |
| An outcome never changes. | Clients, responses and the feed name one outcome. No later request finds the match running. A node that has given the outcome never says `unresolved`. |
| Each result arrives at least once. | A confirmed match is found until it is acknowledged, and returns only after a restore. Complete results are equal, and a `result_revision` names one content. |
| The feed skips no match. | Each of two cursors sees every match's outcome last. |
| A command with an id applies once. | Each repeat has the tick and reply of its one event. A refused command has no event. |
| A kick revokes earlier tokens. | No earlier token admits the player, and no later one is refused as kicked. No token admits two clients. |
| Voters and nodes | A term has one primary, no two voters share a machine, and no node exits by itself. |
| A broadcast segment never changes. | All nodes serve the same bytes, not before the delay, with the history's views and events. 204 and 410 are only for segments that do not exist. |
| The migration keeps results and ids. | All rules above span both clusters. The new one answers `unavailable` for old matches until the import, which changes no source file and can be repeated. |

The checker can fail. It rejects each of 35 deliberate corruptions of a correct record with the expected rule.

## Faults

Each case has its own network namespace, with an emulator on a TUN device. The store is PostgreSQL 15 with two standbys and quorum
commit. The game, the clients and the emulator extend those of the earlier fault cases; the load, the faults and the checker are new.
Most nodes have two workers, and a cluster has two to six machines. Many faults are timed to the end of a match.

| Target | Faults |
| --- | --- |
| One machine | Kill, pause, drain, an old or empty disk, a hanging disk, cuts in either direction, lossy or throttled links. A power loss blocks the disk for 10 ms to 1.5 s before the kill. |
| The adaptive failure timeout | Repeated pauses, cuts and delays of 25 to 140 ms, also of each successor in turn and of a standby during its takeover |
| Several machines | Splits, two replicas at once with `failure_tolerance = 2`, both witness-only machines, a killed or paused quorum, a shared power loss |
| Games | SIGKILL, SIGSTOP, and an input that crashes the game |
| The store | A killed, paused or deposed primary, visible commits that are then lost, outages, and restores with and without recovery mode |
| Clients | Burst loss of 10%, blackouts, new addresses and crashes. Every third has two paths, which fail in turn. |
| The migration | The changelog's steps under load, after faults of the old cluster. Imports run together or by machine, after a crash, after an outage of etcd in which matches end, and through a failover of the store. A standalone node is killed repeatedly at its first start. |

## Counts

| | cb17a3b1 to a0171b62 | ac452dcd |
| --- | --- | --- |
| Runs | 62 | 25 |
| Matches | 2,848 | 925 |
| Faults | 1,365 | 437 |
| Primary changes | 1,583 | 580 |
| Requests | 236,260 | 94,427 |
| Acknowledged inputs | 4,034,196 | 2,027,718 |
| Delivered events | 6,380,198 | 3,184,967 |
| Views | 3,687,578 | 1,687,909 |
| Confirmed commands, and repeats of them | 34,183 and 18,809 | 15,816 and 6,937 |
| Joins with a revoked token | 2,065 | 788 |
| Broadcast segments | 3,011 | 1,845 |
| Runs with random schemas, and their views, for the codec | 69 and 589,785 | 12 and 93,712 |

At ac452dcd, 24 of the 25 runs and all 12 with random schemas hold. In the other, nine gaps of two matches lasted 2.0 to 3.1 s, while the
test machine stalled for 6 s in total. The same seed holds on otherwise idle cores, which points to those stalls but does not prove it.
Four of the 25 are migrations from the real 0.4.0, and eight earlier runs were.

The long matches run for about nine minutes at 128 ticks per second, so tick and input numbers pass 65,536.

## Findings

Findings 1, 3 and 6a came from reading the code, and the random load did not find the first two.

| | Finding | State at ac452dcd |
| --- | --- | --- |
| 1 | **A token from after a confirmed kick was refused as kicked,** in 7 of 20 rounds. A standby that lacked the kick had issued it. | Fixed, and rerun |
| 2 | **A result was `unresolved` after its match was reported `aborted`,** if the outcome was decided during an outage of the store. | Fixed, and rerun |
| 3 | **A command id was applied twice** when it was repeated after ten minutes, in a match with 1 MiB of replies. | Fixed, and rerun |
| 4 | **A live object was reported as despawned** to a client that had missed ticks on a thin link. It had two causes, and the first fix left the second. | Fixed, and rerun with the failing seeds |
| 5 | The list of players can be of a tick that a failover undoes. | Documented only |
| 6a | **A node without its peers answered 204, the end of the broadcast,** for an existing segment. | Fixed, and rerun |
| 6b | A segment is missing if no replica lasts through it. Segment 0 lacks the events of tick 0. | Documented only |
| 7 | `end` returned a wrong tick for a match that the import had ended from its last frame. | Fixed, and rerun |
| 8 | **A confirmed match with a generated id stayed `unavailable` permanently** if its voters lost power before their first fsync: 11 matches in three runs. | Fixed, and rerun |
| 9 | An abort by outcome recovery was only in memory. After a restart during an outage of the store, the same node said `unresolved`. | Narrowed: the abort is journaled, but its answer does not wait for the fsync. Not seen since. |
| 10 | A client whose clock is 7% fast sometimes has too many starved frames: 6.9%, against a limit of 5%. Clocks from 8% slow to 4% fast had at most 0.4% in that run. | **Open** |
| 11 | **Three nodes refuse a fourth match while clients get over 45 snapshots per second,** against promise 5. On the same cores, 0.4.0 admits seven and keeps the order. The game's cost is in a custom relevance rule. That now runs for every seat in every tick, which is the likely cause. | **Open,** measured at a0171b62 |
| 12 | A standby with a stopped game could take over, as the earlier pass had found. | Fixed, and rerun |
| 13 | One drain exited with status 3 after 17 of its 30 s, just after a failover of the store. | Seen once at cb17a3b1, and not reproduced |

A node that has never known an outcome can say `unresolved` while a partition hides the majority that has ended the match. Limit A4 allows
that, and the checker's first rule did not.

These violations were errors of the harness:

- A fault killed the witnesses of an outdated status, and so a majority. That aborted five matches in two runs.
- One migration dumped etcd while a creation was still in progress, against step 3. The id was then used twice.
- Two runs used clients without the function that plays a segment.
- Three earlier runs had gaps above 2 s while other cases saturated the cores, once at a load average of 500. They lost no data.
- One run with a random schema could not replay a game that falsely declares determinism.

## The fault cases of earlier releases

The harnesses start one PostgreSQL server in etcd's place. Triggers, limits and checkers are unchanged, except as stated.

| Cases | Build | Result |
| --- | --- | --- |
| `studio/rewind_of_entering_object`, seven cases of `hosting`, and `stress/{flapping_link_fails_creation,sweep_seed_577860,hung_disk_stops_events,node_without_etcd_blocks_creations}` | cb17a3b1, d960c7bf | Each holds three times of three on both. |
| `hosting/large_clock_drift` | The same | It holds twice of three on each; see finding 10. |
| All 13 of those | ac452dcd | Each holds, in one run. |
| `fleet/{token_without_etcd,small_zone_is_missed,power_loss_lists_running,worker_list_in_fleet,failover_after_rolling_restart,rolling_restart_shares_zone}` | cb17a3b1 | Each holds, in one run. |
| `fleet/zone_loss_finds_no_standby` | cb17a3b1 | Unchanged, it breaks: 88 of 150 matches in two zones without a witness become `unresolved`. Limited to the matches that keep a majority, it holds for 59 of 59. |
| `fleet/deleted_keys_fork_matches` | cb17a3b1 | It breaks. After the rows were deleted without recovery mode, a repeated creation took the chosen id of 1 of 200 running matches. Limit A1 allows that. |
| `leads/empty_seats_lower_rate` | a0171b62 | It holds. |
| `leads/overload_then_kill`, `leads/overload_then_pause` | a0171b62 | Both break; see finding 11. No data was lost, and no second had fewer than 18 views. A first attempt at each gave no verdict, because the host withheld too much CPU time. |
| `leads/overload_by_matches` | a0171b62 | No verdict in two attempts, for that reason |
| `fleet/refusal_with_idle_machine` | cb17a3b1 | Stopped without a verdict. It does not fit four cores. |

## Not covered

- View lag, and any run on separate machines.
- `leads/overload_by_late_players` and `fleet/fleet_under_load`. The mechanisms of `fleet/last_copy_after_rolling_restart` and `fleet/machine_keys_leak` are gone.
- A full store, pruning, clock steps, WebSocket and replay upload, which only the earlier checks cover.
- Migration from 0.2.0 and 0.3.0, and of damaged files.
- TLS, pg_auto_failover, a cache in front of a broadcast, followers, level changes, AI seats, engines and browsers.

## The earlier pass, up to 0f0d9150

The [check of consensus and the store](control-plane-check.md) ran almost only before game processes existed. This pass aimed at
what was new since d96e083e. A model that wrote none of that code listed the promises of `docs/`, read the code for weak points, and applied faults to
real processes. It changed no product code. The harness is outside this repository.

Everything here is measured on real processes, built by GCC with `-O3`. The runs shared five cores of a 32-core VM whose load average was
57 to 90, so they judge answers and not speed. Each directed case ran once per build.

| Build | First has |
| --- | --- |
| 3413a108 | Quorum reads, the feed, rosters, replay upload, WebSocket, demos, the planner |
| 807c5f20 | The chunk stream |
| 0f0d9150 | The adaptive failure detector, `failure_tolerance`, the placement in two zones, and the fixes of findings 1, 2, 4 and 5 |

### Method

As before, the game emits an event for every call into it and a digest for every tick. A backend and real clients record everything,
and a checker compares that record with each match's final events and with the real-time order of the responses. These rules are new:

| Promise | Rule |
| --- | --- |
| The feed skips no match. | A result is acknowledged only after a reader with one cursor has seen its final phase. Every entry agrees with the result, and none is `unresolved` after an outcome. |
| A roster keeps its seats. | A reserved player is listed until it joins, and is never refused as `match_full`. |
| The list of players is of one tick. | It equals the seats that the events give for that tick, and fits the capacity. |
| Filtered and waiting reads lose no event. | A page equals the final events of its types up to `next_sequence`. |
| A demo has its session. | A quarter of the clients record one. Its playback has the same views and events. |
| The bucket replays every match. | `replay` reaches the last tick from the bucket alone. The bucket is a local mock that fails a fifth of the requests, before or after their effect, and is down for 15 s of each minute. |
| A crash of the game ends no node. | Any exit of a node is a violation. |

The new faults kill or stop game processes, crash the game by an input, let a node run for a quarter of the time, wipe a drained node,
kill or cut off two machines together, and block the clients' UDP in either direction. Unlike the older rules, the new ones were not tested
with corrupted records. The replay rule and the rule on gaps each rejected a run.

### Random load

Eleven runs had 647 matches, 588 faults, 92,645 requests, 2.10 million acknowledged inputs, 3.94 million delivered events and 2.03 million
views. They checked 1,848 entries of the feed, 1,734 joins from rosters, 2,139 demos and 324 replays. **No acknowledged input, saved event
or result was lost, and no view was wrong.**

| Build | Machines and faults | Matches | Result |
| --- | --- | --- | --- |
| 3413a108 | 5, one fault at a time, with failovers and restores of the store, and the bucket | 48 | Holds |
| 807c5f20 | The same with two faults at a time | 88 | One replay lacks 4 ticks. Their only disk was destroyed before the upload, as documented. |
| 807c5f20 | 4 with two nodes each; drains and wipes, crashes, and the bucket | 49 | Holds |
| 807c5f20 | 6 in three zones on lossy links, two faults at a time, with outages of the store | 53 | Holds |
| 807c5f20 | 3; faults of games, slow and throttled machines | 72 | Finding 3 |
| 807c5f20 | 5; UDP is blocked most of the time, with 726 fallbacks | 47 | Finding 5 |
| 0f0d9150 | The same seed, with 727 fallbacks | 47 | Holds |
| 0f0d9150 | 5, two faults at a time, with faults of the store and the bucket | 67 | One false alarm: a command was applied whose 409 said that it may have been. |
| 0f0d9150 | 5; faults from 30 ms on, around the adaptive timeout, and the bucket | 72 | Holds, with no unexplained gap above 2 s |
| 0f0d9150 | 6 with `failure_tolerance = 2`; two machines fail together | 43 | Holds, with no abort by a fault |
| 0f0d9150 | The same setting in three zones on lossy links, two random faults at a time | 61 | Holds |

A twelfth run ended with an error of the harness, and was repeated without its full disk.

### Directed cases that hold at 0f0d9150

| Case | Result |
| --- | --- |
| 954 matches end through three failovers and two restores of the store. | Each of five cursors sees all. |
| After a restore, new entries pass the index of an old cursor. | Nothing is skipped. |
| The majority aborts on request, while the primary and a standby play on. | All 66 requests of ten operations to that minority get `unavailable`. |
| With `failure_tolerance = 2`, the primary and a standby are killed under commands, while the survivor's link is late or cut. | 16 of 16 matches confirm a command after 0.22 to 0.30 s. No confirmed command is lost. |
| Two zones and a witness lose each site in turn, without the store. | All ten matches continue. At 807c5f20 all ten were aborted. |
| Matches that are two days old by stepped clocks are pruned, an id is reused, and all nodes restart. | No pruned match returns, and old cursors skip nothing. |
| Random schemas and worlds, checked view by view | 49,345 views and their changes are exact. |
| 60 kills of one match's primaries | No abort; the longest gap is 457 ms. |

At 3413a108, SIGKILL to two or all three game processes of a match cost 0.1 s in nine of nine cases. At 807c5f20, 23 of 26 older cases
held. The others were the two zones, the known issue of a throttled primary on two machines (a gap of 5 s), and finding 9 of the previous
check, `may_lack_events` after a power loss, which is unchanged.

### Findings

Findings 1, 2 and 6 came from reading the code. The random load would not have found them.

| | Finding | State |
| --- | --- | --- |
| 1 | **The feed and the list showed an ended match as `unresolved`** in recovery mode, if it was so in the backup: 69 of 69 answers each. Only the status masked that phase. | Fixed, and rerun. The list now shows `running` for that time, which is documented. |
| 2 | **A confirmed roster kept no seat** for a disconnected player whose seat then timed out, or for a player who spectated. A full match confirmed a roster for a spectator. | Fixed, and rerun |
| 3 | **A standby whose game process is stopped can still become the primary,** and play then waits although the other standby is healthy. In the random run a match froze for 35 s after a crash handover, and the drain of its node exited with status 3. That node's games had been stopped 25 s earlier. | Fixed later; see finding 12 above. |
| 4 | **The chunk stream reported `kDespawned` for live objects** that had only left the radius: 30 times in 76,576 views, in 3 of 8 seeds. Those seeds held at 3413a108. | Fixed: 0 in 49,345 views, with those seeds |
| 5 | If only the uplink of UDP was blocked during a session, the client never fell back to WebSocket, and timed out. | Fixed, and rerun |
| 6 | The feed is `unavailable` on a full store, since its readers assign the indices (86cbf95a). It gave 0 of 400 stored results, and 400 before. Acknowledgements fail there too. | Documented only |

An aborted match can have the game's `result`, if a minority ran its last tick after the abort. No client was told `match_ended`. So a
backend must go by the phase.

### The previous check's open cases

| Case | Now |
| --- | --- |
| `storage/long_pause_prevents_history_merge` | Decided: its trigger no longer exists. It destroys one of two voters, so the match is `unresolved`, as documented. Each page of events then takes 0.47 s, and its 730 pages exceed the case's timeout. |
| Pruning | Holds; see above. |
| `stress/creation_burst` | Holds at 807c5f20. |
| The `fleet` cases, two of them undecided; `leads/overload_*` and `leads/empty_seats_lower_rate` | Not run. They need ten and six cores. |
| The other cases under "Not run" | Not run, for lack of time. |

Also not run: level changes, AI seats, browsers, demos from replays, kill cams, a real S3 server, and the migration.

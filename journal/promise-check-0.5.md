# The independent check of the promises for 0.5

The [previous check](control-plane-check.md) ran almost only before game processes existed. This one aims at what is new since
d96e083e. A model that wrote none of that code listed the promises of `docs/`, read the code for weak points, and applied faults to
real processes. It changed no product code. The harness is outside this repository.

Everything here is measured on real processes, built by GCC with `-O3`. The runs shared five cores of a 32-core VM whose load average was
57 to 90, so they judge answers and not speed. Each directed case ran once per build.

| Build | First has |
| --- | --- |
| 3413a108 | Quorum reads, the feed, rosters, replay upload, WebSocket, demos, the planner |
| 807c5f20 | The chunk stream |
| 0f0d9150 | The adaptive failure detector, `failure_tolerance`, the placement in two zones, and the fixes of findings 1, 2, 4 and 5 |

**No later commit is covered.** Two of them change behaviour: b90c2d59 (snapshots after a takeover) and a3cb12b4 (the short timeout on
state frames).

## Method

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

## Random load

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

## Directed cases that hold at 0f0d9150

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

## Findings

Findings 1, 2 and 6 came from reading the code. The random load would not have found them.

| | Finding | State |
| --- | --- | --- |
| 1 | **The feed and the list showed an ended match as `unresolved`** in recovery mode, if it was so in the backup: 69 of 69 answers each. Only the status masked that phase. | Fixed, and rerun. The list now shows `running` for that time, which is documented. |
| 2 | **A confirmed roster kept no seat** for a disconnected player whose seat then timed out, or for a player who spectated. A full match confirmed a roster for a spectator. | Fixed, and rerun |
| 3 | **A standby whose game process is stopped can still become the primary,** and play then waits although the other standby is healthy. In the random run a match froze for 35 s after a crash handover, and the drain of its node exited with status 3. That node's games had been stopped 25 s earlier. | Open. It is the known issue of a hanging `Game::restore`, whose entry now says so. No test has this trigger. |
| 4 | **The chunk stream reported `kDespawned` for live objects** that had only left the radius: 30 times in 76,576 views, in 3 of 8 seeds. Those seeds held at 3413a108. | Fixed: 0 in 49,345 views, with those seeds |
| 5 | If only the uplink of UDP was blocked during a session, the client never fell back to WebSocket, and timed out. | Fixed, and rerun |
| 6 | The feed is `unavailable` on a full store, since its readers assign the indices (86cbf95a). It gave 0 of 400 stored results, and 400 before. Acknowledgements fail there too. | Documented only |

An aborted match can have the game's `result`, if a minority ran its last tick after the abort. No client was told `match_ended`. So a
backend must go by the phase.

## The previous check's open cases

| Case | Now |
| --- | --- |
| `storage/long_pause_prevents_history_merge` | Decided: its trigger no longer exists. It destroys one of two voters, so the match is `unresolved`, as documented. Each page of events then takes 0.47 s, and its 730 pages exceed the case's timeout. |
| Pruning | Holds; see above. |
| `stress/creation_burst` | Holds at 807c5f20. |
| The `fleet` cases, two of them undecided; `leads/overload_*` and `leads/empty_seats_lower_rate` | Not run. They need ten and six cores. |
| The other cases under "Not run" | Not run, for lack of time. |

Also not run: level changes, AI seats, browsers, demos from replays, kill cams, a real S3 server, and the migration.

# Independent checks of the promises

## Problem

Every scenario relies on one recorder and one checker, which were written with the server and could
share its mistakes. So the [promises](../docs/promises.md), the [failure model](../docs/failure-model.md)
and the API documents were checked in three rounds, by programs written from them and the public headers, without
reading `src/scenario`. Each round had new programs, and none is in the repository. All figures are from
real processes on an AMD EPYC (Zen 5) VM with 32 cores, mostly at a load average of 20 to 60.

## Round 1: kills, pauses and drains

A small game folded each input into a count and a hash chain per player. Three runs on loopback, with
five nodes and 48 players, had 277 node faults, 418 primary changes, 1.4 million acknowledged inputs and
119,000 saved events, and no violation. The longest gap between views was 1,022 ms, after the loss of a
match's only standby. View lag, overload, partitions, etcd faults and power loss were not checked.

An earlier run had failed: for 41 of 48 players, the result counted fewer inputs than the server had
acknowledged. `Game::handle_end_request` ran before the inputs and the `step` of the last tick.
Scenarios could not show this, because they stop all inputs before they end a match. Since c4364d1 the
call follows `step`. The replay of an older journal reports a hash mismatch at its last tick if the
backend ended the match and that tick changed the result.

## Round 2: method

A new game has the same chains, a hash of the whole history in each view, and numbered events for all
three audiences. It also computes, with its own relevance and visibility code, a digest of what each
player must see, and stores it in an owner-only field. The client hashes all that it received. So a
missing, stale or leaked field shows without any replay.

Each of three etcd members, four or five nodes, and the `UdpClient`s has a network namespace behind a
router that drops packets by rule. Each node has its own ext4 file system. A power loss kills the
process and shuts that down without flushing. A preloaded library delays or fails fsyncs. Most links
have 10% burst loss and round trips of 40 to 200 ms. A backend reads events and sends commands at random
nodes throughout. Nearly every run ends with a power loss of all nodes, export, replay and a restart.

| area | faults |
| --- | --- |
| Processes | Kill, power loss, restart with an empty or stale disk, SIGINT, drain, short and long pauses, a crashing input, an exception |
| Partitions | A node from all, from its peers, from one peer, from etcd or from the clients, in both directions or one; flapping |
| etcd | Its leader killed, paused or cut off together with a primary; outages with and without a failover |
| Disks | Slow, stuck, failing, full; four destroyed one after another under finished matches |
| Several at once | Two replicas paused or killed, the whole cluster's power, random overlapping faults |
| Clients | Crash, rejoin, kick, a new address, 7 s offline, no polling, 400 kbit/s, 30% loss, 2 MB of events |
| Variants | One standby; 20, 30 and 128 ticks/s; workers at 60 to 90% load; overload by a costly `RelevanceRule` |

| promise | check | corruptions of a record that it detected |
| --- | --- | --- |
| Inputs apply once, in order | Each chain in a view, event or result equals that of the sent inputs, and the result covers every acknowledgement. | A changed, lost, repeated or swapped input; a false acknowledgement |
| Events arrive once, in order | A client's events equal the cursor's for its audience, without a gap. Live and final cursors and the export agree. | A lost, repeated, swapped or undone event; a short export |
| A saved event is on two disks | After a power loss with slow fsyncs, two disks each export the last event that a client got. | An event on one disk |
| A view is one real tick | Ticks increase, the digest matches, and the history hash agrees across clients and with `Replay`. Also for interpolation frames. | Swapped views; a mixed view; a fork |
| View lag | p99.9 of at most 100 ms at 144 frames/s, without faults. | Views 100 ms late |
| Play resumes within 2 s | No 2 s without a view or an acknowledgement, outside the failure model's waits. No unexplained disconnect or abort. | 2.05 s without either |
| Overload | Nothing is refused above 20 snapshots/s, and a lossless client gets 20. | A refusal at the full rate |
| HTTP API | A confirmed command applies once, at its tick. Creation is idempotent. Responses take at most 5 s. Results survive restarts. | A lost command; a changed result |
| Stored data | Journals, archives and etcd records that release 0.1.0 wrote give the same list, export, replay and API answers. | not tested |

All 22 corruptions were detected. So were two faults in real processes: a game that applied input 200
twice, and a library that turned synchronous writes into buffered ones. Not checked: TLS, key rotation,
cordons, clock jumps, prediction, the C API, and nodes with several workers.

## Round 2: results

| | a5c3d3e to 10175f5, during the changes | b70a64d, after them |
| --- | --- | --- |
| Runs of up to a minute | 67 | 23 |
| Faults | 874 | 270 |
| Primary changes | 955 | 283 |
| Acknowledged inputs and commands | 4,624,810 | 1,789,537 |
| Saved events | 1,151,346 | 382,780 |
| Events received by clients | 3,451,123 | 1,287,600 |
| Views | 3,787,548 | 1,440,491 |
| Matches checked after a power loss of the cluster | 120 | 36 |
| Lost, repeated or wrong inputs, saved events or views | 0 | 0 |
| View lag of 120 clients on the default link, p99.9 | 95.0 ms | 96.9 ms |

Data of release 0.1.0 opened whole in both columns. Under growing load, clients got 60, 40, 30 and then
20.0 snapshots/s before the first refusal. At b70a64d, on the default link and with unloaded workers, the
longest gap between views was 481 ms after a process fault, 819 ms with the loss of etcd's leader, and
1,119 ms after a partition from the clients.

### Faults that it found

| fault | cause | before | after | commit |
| --- | --- | --- | --- | --- |
| Inputs stall in a one-way partition from the clients | Clients probed the standbys only when snapshots stopped, 1 s later. | 2.1 s without an acknowledgement, 1.3 s without a view | under 2 s; 0.75 s without a view | 5201f05 |
| A worker with 0.9 ms snapshots refuses no join | The prior of the snapshot cost outweighed its few samples. | 15 snapshots/s, 1 s of lag | 20.0/s, 65 ms, joins refused | 65a17d4 |
| A burst of 2 MB of events never drains on the default link | A repeat round passed over the whole backlog, of which the client kept 64 blocks. | 8 of 10 clients disconnected | none; events up to 2.8 s late | f705d37 |
| Thin links starve (since 8f4bf8e, never released) | Event repeats filled the link, and chains hid overflowing recovery snapshots. | 0 to 0.2 views/s at 400 kbit/s | 20 to 44 views/s | 705cf4a |

A saturated link also had no view for 2.1 to 2.7 s after a primary change, at 400 kbit/s in three of four
runs. The new primary started from the initial budget of 2 Mbit/s and overflowed the queue until the
baseline had expired. Standbys now learn the rates of slow links. With 32 such clients and a kill every 6 s,
the longest gap of six simulated seeds was 1.3 to 2.9 s before, and is 0.9 to 1.8 s.

### Misses that remained

[event-backlog.md](event-backlog.md) has since fixed the first and the last, and
[takeover-slack.md](takeover-slack.md) the second.

- **A client lost during event storms.** With the tightened rules, 18 of 19 runs at 88d6e29 passed. In the other,
  bursts of events and a kill of the primary every 2 s left one client without a view, and it timed out. An
  earlier run of that kind had a gap of 5.9 s. The simulator reproduces it on six of six seeds: five nodes, eight
  players at 600 kbit/s, an `event_storm` of 3,000 every 1.3 s, and a kill of the primary for 1 s every 2.2 s.
  The replica list goes out only with a snapshot or a probe, and a link that is full of events gets neither.
  But sending it beside the events still left five of the six failing, so that is not the whole cause, and the
  change was not kept.
- **A failover into a full cluster.** With all four workers at 90% load and refusing joins, a kill left one
  with twice the work. Its slowest client got 7.5 snapshots/s with 2 s of lag. Nothing was lost.
- **The 2 MB burst** exceeds this checker's own limit of 2 s from a view to its events, which no document
  promises. Selective acknowledgements would shorten it.

### Where the checker was wrong

It expected views for a session that had been replaced, a replay after all three of a match's disks had
been destroyed, no refusal of a new spectator at 20 snapshots/s, and no undecodable snapshot, which a
lost link of a chain now causes by design. It also expected an aborted match's events never to shrink.
They did when the only disk with an unconfirmed tail was destroyed 4 s after the abort; every saved or
delivered event remained. Each rule was narrowed to that case, except that undecodable snapshots are now
only counted. A second reader found three of the narrowed rules too wide, and they were tightened: a session
must have ended as replaced or kicked, a refusal needs a sample of the rate, and events up to the highest
saved tick that any read has reported must remain.

## An interim check, at b5f8b60

This is as reported by a run whose programs and detailed counts were lost. Over 30 runs found no lost, duplicated or
wrong input, event or view, and round 2's three misses were gone. It found three faults: a tick that blocks hung four
of five nodes, a crashing input on a cut-off primary took two nodes, and a kicked client that did not poll its events
ended as `timed_out`. Round 3 tests all three.

## Round 3: method

The game, the namespaces, the file systems and the links follow round 2's design, in new code. A quarter of the clients
on the default link use the C API. One pass has 30 runs, seven at a time, and takes about six minutes.

| area | new in this round |
| --- | --- |
| Workers | Two or three per node, under process faults, partitions, etcd faults and crashing inputs |
| Secrets | TLS on the API and to etcd. Rotation of the cluster key, both credentials and the certificate, and a reload of corrupt files, between kills of primaries. |
| Roll-out | Four nodes of a new build, a cordon of the four old ones, and a kill of a cordoned primary |
| The game | An input or command that crashes, loops or blocks, also 0 to 300 ms after its primary is cut off |
| Network | One machine's egress throttled to 1.5 to 6 Mbit/s for 8 s |
| Takeovers | In a match over 30 s old, the standby pauses 0 to 40 ms after it has seeded its spare |
| etcd | A holder returns after an acknowledged record has expired. etcd loses all its data. |

These are the promises, with the checks that round 2's table does not already give.

| promise | source | check |
| --- | --- | --- |
| 1. Inputs apply once, in order | [Promises](../docs/promises.md) | As in round 2, with commands, and across the sessions of one seat |
| 2. Saved events are on two disks, and arrive once, in order | The same | As in round 2. A client's events start at its own join, and are complete if it ends as `match_ended`. |
| 3. A view is one real tick, and never older than the last | The same | As in round 2, also through the C API |
| 4. View lag of 100 ms; play resumes in 2 s | The same | As in round 2. A join gets 4 s. Overlapping faults count from the end of the last. |
| 5. Overload degrades in order | The same | A refusal needs a worker at 20 snapshots/s. Every client gets 20, also after a kill. |
| A crash or a stall costs one node and evicts one player; an exception aborts one match | [Failure model](../docs/failure-model.md) | The nodes that exit, and each disconnect reason and abort |
| Prediction, interpolation, view changes, event timing | [Client](../docs/client.md) | The predicted world is the view plus the later inputs. The drawn time never goes back. The changes add up to the view. No event precedes its view unless it is `kImmediate`. |
| Any node answers, in 5 s; roles, limits, errors, idempotence; a token starts one session | [HTTP API](../docs/http-api.md) | Every response, with 0.25 s of tolerance, and a list of bad requests |
| Results survive until they are acknowledged, and are then deleted | [Journals](../docs/journals.md) | Equal answers before and after restarts, disk losses and the loss of etcd's data. No archive file remains. |
| Rotations, drains and cordons interrupt no match; a match keeps its build | [Deployment](../docs/deployment.md) | All checks above, exit statuses, key ids and the served certificate |
| Stored data of 4486df6 opens | [Formats](../docs/formats.md) | Both versions give the same list, export, replay and API answers from copies of the same disks and etcd data, and the same list, export and replay of an arena recording. |

The checker detected all 34 corruptions of a record, and a game that applied input 200 twice.

Not checked: clock jumps, IPv6, a client's change of address, `Client` with the caller's socket, predicted spawns,
smoothing, rewind, diverging standbys, corrupt files, the journal quota, standalone mode, a restore of etcd from an
older backup, random loss between nodes, and the figures for capacity, bandwidth and scale. Matches had at most 16 players.

## Round 3: results

| | 2a4aab7 to 58f4ecf, during the changes | f01ea86, after them |
| --- | --- | --- |
| Runs | 155 | 30 |
| Faults | 1,592 | 363 |
| Primary changes | 1,631 | 347 |
| Acknowledged inputs and commands | 14,921,186 | 2,717,307 |
| Saved events | 977,025 | 178,249 |
| Events received by clients | 5,620,027 | 994,257 |
| Views | 11,990,017 | 2,305,560 |
| Of those, through the C API | 2,883,582 | 544,576 |
| HTTP requests | 290,739 | 61,442 |
| Matches checked after a power loss of the cluster | 123 | 24 |
| Lost, repeated or wrong inputs, saved events or views | 0 | 0 |

At f01ea86, on an otherwise quiet machine, 27 of the 30 runs passed. The other three are the first two misses below.
The p99.9 view lag of 96 clients was 94.6 ms; it was 96.3 and 98.4 ms in two earlier runs beside other work. Overloaded workers sent 20.0
snapshots/s before and after a kill. The longest gap between views was 413 ms in the runs of process faults, 894 ms
in those of etcd faults, 1,025 ms in those of partitions, and 1,130 ms in those of crashing or looping inputs. Data of 4486df6
gave the same answers, apart from the new `is_result_acknowledged`, and an aborted match's `saved_tick`, which had only
to be that of a stored copy.

### Faults that it found

| fault | cause | after | commit |
| --- | --- | --- | --- |
| A failover ended every client of a 36 s old match with `too_far_behind` | A replica that was promoted just after its seed judged the backlog before the client had reported. [The sweep had no old matches.](old-matches-and-long-faults.md) | No disconnect | 6c0bc4a |
| A primary with throttled egress never handed over, and clients had no view for 7 s | The handover waited without a limit for a short round trip. | Partly fixed; see below | 8827780 |
| A client that did not poll its events ended as `timed_out` when its match ended, and once as `match_ended` without its last 496 events | The server gave up on the events without reporting that. | Passes in four of four runs | 7854373 |
| A node with a looping tick exited after 47 s, and left API requests unanswered | It waited for its stalled worker. | Exits after 8 s; see below | f72b10c |
| An aborted match's `saved_tick` fell by one across a restart | Its copies differ, and any one was served. | The highest is served | 30402f6 |
| `UdpClient`'s added link adds half a frame of delay | It advances only when it is called. | Documented | 73b3f50 |

Of the interim check's faults, a tick that blocks now takes one node, and the kicked client ends as `kicked`. A crashing
input 75 to 300 ms after its primary is cut off took one node in six of six trials at f01ea86, and in 28 of 29 at
4e0c56e. Straight after the cut it still takes two, as the failure model says.

### Misses that remain

- **A throttled machine can keep its matches.** At f01ea86, four of eight runs had clients without a view for over 2 s:
  3.6, 4.3, 5.8 and 8.0 s. In the last, two primaries shared 2 Mbit/s. Two handovers of one did not complete, the
  other started none, and both kept seeding spares through the same link until the throttle ended. Nothing was lost.
- **A request to a node with a stalled worker** can wait up to 5.6 s, against the limit of 5 s. Those that were examined got
  no response, and were cut off by the node's exit.
- **Workers that are short of CPU miss the bounds.** Beside builds and sweeps, five overload runs had clients at 6 to 19
  snapshots/s; in the three whose scheduler statistics were read, workers got about a quarter of a core. In one such pass, a
  partition from the clients stopped acknowledgements for 3.1 s. Neither occurred on the quiet machine.

### Where the checker was wrong

- It expected a client to get all events of its join's tick. They start at its own join event.
- It read a view lag of 99 to 102 ms, because the added link delayed each datagram from the next frame's start. The clients of
  that run now also read their sockets between frames. Doing so every 250 us in three clusters at once, on a loaded machine, gave
  over 500 ms, so the run now has no other cluster beside it.
- It expected one `saved_tick` from both versions, and the same `end_reason` from a record that was restored from a disk.
- It expected a stalled node to exit within 17 s, which no document promised, and then counted the later exit as unexplained.

`src/scenario/check` and `src/scenario/run_checks.*` did not change between 2a4aab7 and f01ea86.

## Review of the run checks' exemptions, in round 1

Each exemption in `src/scenario/run_checks.cpp`, including those from
[fault testing](fault-testing.md#the-long-sweep), was read against the failure model and the fault
schedules in `scenarios/`.

| exemption | verdict |
| --- | --- |
| Any stall in the 15 s before an abort | Too wide: it disabled the rate check for all of `power_loss`. Since 523ae62 it starts at the faults that caused the abort. A new test covers a stall that passed before. |
| A stall without etcd's majority, while any machine has a fault | Too wide: matches must play through an etcd outage. Since 523ae62 the fault must hit the match's primary or its only standby. |
| A draining node counts as faulty until it restarts | Sound: it takes no replica. |
| A slow second while etcd and the primary both have a fault | Wider than a handover, but those 2 s are excluded anyway, except after a disk fault. No scenario combines those. |
| A timeout after every known member has failed | A documented limit. Only `power_loss` takes all members, and its matches abort. |
| `match_full` after a failover | Sound. It needs churn and a fault of a primary, which no scenario combines. |
| No view at the resume deadline, after the end request or a later fault | Sound, and no scenario's faults are close enough to either. |
| An abort after a late configuration or a crash during a drain | Sound: two replicas must still be lost together. |
| A refusal for overload once any node has lowered its rate to 20/s | Wider than promise 5, which is about the refusing worker. Not changed. |

The exemption for unsaved ticks after the loss of every replica belongs to the first checker, and was
not read. With the narrower rules, seeds 1 to 10,000 of the sweep pass, as do `power_loss`,
`standby_faults` and `primary_and_etcd_leader` in the simulator.

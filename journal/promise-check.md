# A second check of the promises

## Problem

Every scenario relies on one recorder and one checker, which were written with the server and could
share its mistakes. So the [promises](../docs/promises.md), the [failure model](../docs/failure-model.md)
and the API documents were checked twice by programs written from them and the public headers, without
reading `src/scenario`. Both were one-off programs and are not in the repository. All figures are from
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

### Misses that remain

[event-backlog.md](event-backlog.md) has since fixed the first and the last.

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

# A second check of the promises

## Problem

Every scenario relies on one recorder and one checker, which were written with the server and could
share its mistakes. A second pair was written from the [promises](../docs/promises.md), the
[failure model](../docs/failure-model.md), the public headers and the HTTP API, without reading the
first. It was a one-off program and is not in the repository.

## Method

A small game folds each input and command into a count and a hash chain per player, which appear in
views, events and the result. The checker recomputes the chains from what the clients sent, so the
input check does not depend on the journals. The game also has about 500 moving objects, private
state, an owner-only field, and events for all three audiences.

Each run has three etcd members, five nodes and four matches of 12 players, all real processes on
loopback. Each player is a `UdpClient` with the default 10% burst loss and a round trip of 40 to
200 ms. A backend polls the event cursor and sends commands throughout.

One node at a time, chosen as a primary or a standby, gets one of: SIGKILL, SIGKILL and an empty data
directory, SIGINT, SIGTERM (a drain), or SIGSTOP for 60 to 200 ms or for 0.5 to 3 s. It then restarts or
continues. Before half of the faults, a client is killed and rejoins. One primary is killed right
after the end requests. Finally all nodes are killed and restarted.

| promise | check | corruption of a recording that it detected |
| --- | --- | --- |
| Inputs apply once, in order | Every (count, chain) equals that of the sent inputs. The result's count covers every acknowledgement. | A changed input; a false acknowledgement |
| Events arrive once, in order | A client's events equal the cursor's for its audience. The live cursor, the final cursor, `match export` and `Replay` agree. | A dropped event; a duplicated event |
| A view is one real tick | Ticks increase. The content's hash agrees across clients and with `Replay`. Only its owner sees the owner-only field. | Two swapped views; a changed hash |
| Play resumes within 2 s | No gap between views reaches 2 s. The first input after a primary's fault is acknowledged within 2 s. No client is disconnected. | 2.1 s of views removed |
| Results stay readable | All nodes return the same result, before and after the restart. | not tested |

A game that applied input 200 twice also failed, on real processes. View lag, overload (promise 5),
partitions, etcd faults and power loss were not checked here.

## Results

Real, with the fix below, 150 s of faults per run. The runs had 6 cores of an AMD EPYC (Zen 5) VM,
32 cores, whose load average was 35 to 60. The first two shared those cores. Gaps include the outages
of the client's link.

| | two standbys | one standby | two standbys, faults in quick succession |
| --- | --- | --- | --- |
| Node faults | 75 | 75 | 127 |
| Primary changes | 127 | 87 | 204 |
| Client restarts | 40 | 43 | 66 |
| Acknowledged inputs and commands | 473,766 | 470,415 | 476,487 |
| Saved events | 39,471 | 39,338 | 40,279 |
| Events received by clients | 347,056 | 343,809 | 353,249 |
| Views | 374,328 | 370,134 | 393,420 |
| Longest gap between views, ms | 338 | 1,022 | 582 |
| Longest time from a primary's fault to a new acknowledgement, ms | 546 | 657 | 681 |
| Violations | 0 | 0 | 0 |

The gap of 1,022 ms followed the loss of a match's only standby, whose replacement took 0.8 s. The
failure model gives about 150 ms for that. CPU contention is the likely cause, but it was not isolated.

## The fault that it found

The first run (50 s, 19 faults) failed: for 41 of 48 players, the result counted fewer inputs than
the server had acknowledged. `Game::handle_end_request` ran before the inputs and the `step` of the
last tick, so a result supplied there omitted that tick. The arena supplies its result there, so a
kill in that tick would have been a saved event that the scores lacked. Scenarios could not show
this, because they stop all inputs before they end a match.

Since c4364d1 the call follows `step`. The replay of an older journal reports a hash mismatch at its
last tick if the backend ended the match and that tick changed the result.

## Review of the run checks' exemptions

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

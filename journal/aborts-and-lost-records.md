# When the record and the replicas disagree

## Problem

A healthy match never reads etcd, so that it plays through an outage. At 44952ff it therefore never noticed a change
of its record either. Real, five nodes and one etcd member on one machine, one run each; the partition is a veth pair
between two network namespaces, down for 25 s.

| Fault | At 44952ff | Now |
| --- | --- | --- |
| SIGSTOP of all three replicas until the abort, then SIGCONT | Still playing 15 s later; three nodes say `running` and issue tokens, two say `aborted`; the result is a 503 | The primary stops after 0.19 s, and all five nodes agree |
| The three replicas cut off together | The same | It stops 0.26 s after the link is back. The result ends at tick 1,747; tick 1,740 was reported saved in the partition |
| `POST /end` on the aborted match | 200, with `min_tick` as the tick | 409 |
| The key deleted, then `POST /end` | No archive file, no log line, and 404 | Three files, `record_lost`, and the result |
| The key deleted, and nothing else | Not noticed in 8 s | Restored after 1.9 s |

## How live replicas learn of an abort

Only the last two options were built.

| Option | Assessment |
| --- | --- |
| A lease: stop without a recent read | Every match would stop in an etcd outage. Replicas cannot tell an outage from a partition. |
| Let the replicas set the record back to `running` | The backend may have refunded the match. An abort has to be final. |
| Every primary reads its record every 2 s | 5,000 reads a second for 10,000 matches, of about 7,700 that etcd serves. |
| Read after a local pause | Misses partitions, in which nothing is late. |
| The aborting worker tells the primary until it has stopped | Costs nothing in health, and takes a second in any fleet. That worker can die, and a standby's abort has no such sender. Chosen. |
| Periodic reads, at most 100 a second in the fleet | 2 s up to 200 matches, 40 s at 4,000 (extrapolated). A read that fails is repeated, so a partition from etcd that outlasts the interval ends with a read. It also finds deleted keys. Chosen too. |

What remains slow: in a large fleet, replicas that reach etcd but not the aborting worker play until their next read.

The first version also read the records of matches that had just been created, and broke the test that a creation costs
one read and one write (122 requests for a limit of 120). It now skips matches younger than a second.

A backend may acknowledge the aborted match while the replicas are still playing. Setting the acknowledgement back would
give two answers, and the backend would not ask again. The late copies become orphaned files and raise an alert instead.

The sweeper had a second way to abort a live match: a worker with other cluster keys cannot answer a probe, and counted as
silent. Its rejection now counts as a sign of life.

## A deleted key

| Option | Assessment |
| --- | --- |
| Abort and archive | Safe, but with periodic reads one `etcdctl del --prefix` would end every match. |
| Play on, and write the record at the end | No failover and a 404 for the rest of the match, and the id is free for a second match. |
| The primary writes its configuration again | A deposed primary could bring back an old term. |
| The same, after it has replicated a tick that it ran after seeing the loss | Chosen. No proposal commits without the key, and a takeover seals every standby, so that tick proves that none happened. |

A pending proposal is written in place of the configuration, because it may have committed before the deletion, and the tick
was acknowledged by both sets of standbys. If etcd's revisions go back, the replicas stop: every comparison of configurations
relies on them.

Siblings of the fault, each with a case in `LostRecordTest`:

- A restarted node restores the record from its stale log, with itself as the only member. The live replicas took that for
  their removal, and discarded the newer events.
- A running record from a backup omits a standby that joined later, which deleted its copy. It now asks the primary first.
- The holders of a finished match read its record once an hour, so a deleted one meant an hour of 404. The interval now
  doubles from 5 s.

## What the sweep found

Every simulated run now ends with a comparison of the API's events with the delivered ones. In 12,000 seeds with the new faults:

| Seeds | Finding | Change |
| --- | --- | --- |
| 7530 | `POST /end` reached a worker in the 250 ms without a record, and got 404. | A node looks for a primary before it denies a match. |
| 6055 | The last frame was saved while the removal of a standby was pending. No further tick could prove the primary, so the match was aborted. | A saved last frame is proof enough. |
| 2499, 4769, 6055 | The key was deleted within about a second of the creation, and a repeated write of a competing creation made a second match with that id. | None. The first match's events were in orphaned files. The checker cannot model two matches with one id, so the sweep deletes only records that are 12 s old. |
| 2499 | A restarted standby restored the record as aborted before the primary had seen the loss. | None: two faults, and no event was lost. |

Later seeds found three more.

| Seed | Finding | Change |
| --- | --- | --- |
| 102000 | Two workers that were cut off together confirmed each other's verdict on a healthy match, and the abort committed when they returned. At 44952ff that match would have played on. | The sweeper counts silence only while etcd answers, as a standby does. |
| 10502 | A request got 404 while the record was missing and the primary was paused. | Any member answers the search. |
| 105710 | An event was on two standbys, because the primary's disk was slow. One was removed, the other's disk destroyed, and the primary lost power. Only the removed standby's closed log had the event. | None: that is two failures after the removal. The comparison with the API skips runs with both a destroyed and a slow or full disk; the journals must still hold the event. |

## Three faults of archive files

- A read error of the existing file counted as "no file", so an older copy replaced it. It now fails the write, which is repeated.
- A standby journals a frame before it simulates it. After a divergence it archived its simulated events, which lacked up to
  a batch of frames whose fsync had made events saved (real: the result ended at tick 56, and tick 60 was saved). It now appends the events of those frames (real: the result and the journal both end at tick 135). Reading them back from
  the journal would scan the node's whole log.
- `replay` exited 0 when the first ticks had been deleted for space. Keeping the logs of discarded replicas until the match
  ends would pin a disk that the replica has just left for being full, so retention is unchanged and `replay` names the
  missing ticks.

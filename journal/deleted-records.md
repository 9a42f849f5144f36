# Writes that race with a deleted record

## Problem

The [review of the tests](test-review-0.3.md#open-faults) left three faults open, and the [check of the promises](promise-check-0.3.md)
a slow recovery.

| Fault | Cause |
| --- | --- |
| Two matches share an id, and the first one's events are only in orphaned files. | A creation wrote its record "if absent". After a deletion that holds again, for a late write, a competing creator and a repeated request alike. |
| A match is aborted although all its replicas run. | A primary proved that it had not been replaced by replicating a tick, and it runs none during a handover. |
| The API lacks a delivered event. | A removed standby closed its log at once, although its disk could be one of the two that had saved the event. |
| A deleted record is missed for 40 s at 4,000 matches, and creations fail for 44 s after etcd is emptied. | One read per record within a budget of 100 a second, and one read of a registration per minute. |

## Keeping the id

etcd cannot compare with a key's history: a deleted key and one that never existed both have revision 0. Only the last
two options were built.

| Option | Assessment |
| --- | --- |
| An incarnation in records, journals and archives | Both matches would stay readable, but there would still be two, under one URL. It changes every stored format. |
| Reserve the key first, and create by a swap on that revision | Stops the late write. A competitor or a repeated request reserves the deleted key just as well. |
| A few shared fence keys that every creation changes | A load of seconds would always conflict with other ids, and a repeated request reads a fresh fence. |
| A claim with a lease | More protocol, and etcd 3.4.23 revokes healthy leases after a pause of its leader. |
| Mirror every write in a second key | A failover would work without the record, but every takeover would write twice, and a deletion of the prefix takes both. |
| A claim per match, set in the creation's transaction and deleted with the acknowledgement | Chosen. No further request, and one small key per unacknowledged match. |
| The creator's registration as a second condition | Chosen too, for the deletion of all keys. |

Three things followed from the claim.

- It has the revision of the record that was written with it. A creator whose answer was lost finds its own attempt id there, and leads
  as if it had read the record.
- A restoration is a write "if absent" too. It compares and rewrites the claim, and a changed claim restarts the primary's proof.
- A node can tell a deleted record from an unknown id in a fleet of any size, and answers 503 instead of 404.

After all keys are deleted no write can be refused by evidence, so a worker that finds its registration gone takes no
new match until every machine has had a round of verification. That is a timer, and the one place where an id rests on time.

**A wrong guess:** that only workers which had been registered need to wait. Seed 6044061, one in 100,000, restarted the primary's node just
after the deletion. It registered as new, and created the match again for a backend that was still repeating its request. Now a node with an
earlier run on its disk waits as well, and a waiting worker refuses to be a standby of a new match. The cost is that a
drained and restarted node takes no new match for 3 s or more.

## The proof that a primary has not been replaced

The tick was only a carrier: the proof is an answer without a seal to a message sent after the loss was seen. Heartbeats
serve as well. A pending handover is written in place of the configuration once the successor has answered without knowing it.

With a deletion forced into 2,000 seeds, seven matches were then still aborted whose replicas had only short faults (simulated).
In each, a standby had sealed itself before the primary came back. Its takeover may have committed before the deletion, and the
answer may still be on its way. So a candidate now withdraws such a proposal, never adopts it, and says so in its acknowledgements. All seven pass.

A new randomized test deletes the record during takeovers and reconfigurations, and checks the invariants after each step. Within 100 seeds it found
an older fault. A removed standby restored the record with its pending, ordinary abort, and the live replicas took that for another match
and orphaned their events. It now passes 20,000 seeds.

Not built: a takeover without the record. Two standbys that were removed long ago look exactly like current ones, unless the primary answers.

## The removed standby

The wait that long matches already had now applies to every former member, with a stricter question: is every saved event on the disks
of two current members? The replica asks for up to 0.4 s before it writes an archive file, so an ordinary drain writes none. The
simulator compares the API's events in every run again.

A disk that was restored from a backup looks like one that lost power, so `missing_nodes` can be empty while events are missing. Only a
primary that outlived its match knows the end of the log. The result has `may_lack_events` in all other aborts. That is
more often than events are missing, but the simulator can now require it of every run that destroys two disks.

## Noticing a deletion

| Option | Assessment |
| --- | --- |
| A watch on deletions | The fastest, but it needs streams in both etcd protocols, recovery after compaction, and a model in the simulator. |
| Read each record every 4 s | 1,000 requests a second at 4,000 matches. |
| One transaction per worker | No gain where a worker has one or two primaries. |
| One transaction per machine, for its primaries' records and its registrations | Chosen. The budget stays 100 requests a second, and the interval depends on the machines only. |

The worker whose timer fires first collects its siblings' keys, which postpones their timers, so no leader is needed.

Real: four nodes with two workers, 600 small matches and one etcd 3.4.23 member, on a machine with a load average near 100. One run before and two now; the CPU time is noisy.

| | 186eb7f | Now |
| --- | --- | --- |
| Requests to etcd per second, and its CPU | 124, 17% | 24, 11%; 25, 12% |
| All records deleted: until all are back | 7.9 s | 2.4 s; 2.2 s |
| All keys deleted: until a creation succeeds | 0.1 s from a cached list of workers, while no record is back | 5.0 s; 4.5 s, with all records back |

Simulated: `scenarios/fleet.toml` with 400 machines, `delete_all_keys`, and two creations a second afterwards.

| Matches, workers per machine | Loss noticed: median, last | First creation |
| --- | --- | --- |
| 400, 1 | 1.8 s, 4.7 s | 7.6 s |
| 400, 4 | 1.6 s, 3.7 s | 7.6 s |
| 4,000, 1, with the first version of the wait | 1.7 s; 3,980 had noticed when the run was stopped at 4.7 s | |
| 4,000, 4, the same | 1.7 s; 3,870 at 4.4 s | 4.3 s |

The last row is a fault. Each machine estimates the fleet from a sample of 32 workers, so one with a low estimate ended its wait
before one with a high estimate had had its round. The wait now assumes a fleet of twice the estimate, and the interval is at most 5 s,
which is 200 requests a second at 1,000 machines.

etcd 3.4 appears to apply its quota to read-only transactions too, so the API's ordinary read of a record stays a plain one. That was not tested.

## Other faults that the changed timing exposed

| Symptom | Cause | Change |
| --- | --- | --- |
| A match with no replica left was not aborted in 60 s. | The sweeper asked one witness, and started again if that was dead too. | It asks up to eight. |
| A healthy primary or standby was replaced in 2 of 6 runs on links of 5 Mbit/s. | A checkpoint's window of 96 KiB kept the link's queue full, which dropped the heartbeats. | The window follows the queueing delay: 0 of 20 runs. |
| Seed 1043: a result stayed unreadable with 14% loss between the nodes. | A page is one message of up to 64 KiB. | Each repeat asks for half as many events. |

## What remains

- A match is still aborted if its primary or only standby fails while the record is missing.
- After all keys are deleted, a repeated creation can take the id of a match that cannot restore its record during the wait, or do so on two new
  nodes that start in it. Seed 7026765 at 9bac086, one in 100,000, had the former: the backend was still repeating its request, the only standby was paused and the primary was
  killed. The first match's events are then only in orphaned files. Untried: let any worker that has a replica or a copy of the id veto the
  placement, which would help only where the probes reach it.
- A match that loses all keys and all its nodes before they have written a tick does not exist afterwards. It has delivered no event, and the checker allows exactly that.
- If etcd's revisions go back, the running matches are aborted.

# Outcome recovery and the phase `unresolved`

## Problem

In 0.4.0 a scan of etcd aborted any match whose replicas were silent for 10 s. Silent replicas could be playing behind a
partition, so the abort needed vetoes, and could still turn into `ended`. With consensus per match, a match without a quorum
gets an outcome only from a report for every voter. This file records how nodes keep those reports, who collects them, and when
the backend is told that it is waiting. Sizes and rates are calculated unless a test is named.

## Where a voter's record is stored

| Option | Cost | Verdict |
| --- | --- | --- |
| A file per voter | A create, two fsyncs and a rename per record, outside the group commit. A zone loss adds two or three records to every match at once. | Rejected |
| Journal records, which retention copies forward before it deletes a segment | A restart must scan the whole quota, 16 GiB by default, before its first report. Damage anywhere casts doubt on all earlier entries. | Rejected |
| Journal records, and a snapshot of all entries at the start of each segment | About 600 bytes per voter per 64 MiB, or 9% with 10,000 voters, and one more fsync per segment. A restart reads one segment. | Chosen |

A corrupt record may have been the newer entry of any voter, so the reader drops every entry before it. That costs only a
report, whereas an outdated report could turn an end into an abort. The snapshot does not count towards the segment size,
or a large one would start segments forever.

## When an entry is deleted

The first plan deleted an entry with its voter. Two schedules then leave a match unresolved although every disk is intact:

- A removed voter is dismissed when the others have the next record in memory. They lose power before their fsync, so recovery
  starts from the record that lists the removed voter.
- The creator dies after registering record 1 and before announcing it. The other voters never adopt a record.

So a voter writes an entry when it is created, and every entry stays until the store has the final record. An entry without
a record expires after a day.

## When recovery stops voters

A report stops its voter permanently. Recovery therefore first checks that every voter has an entry: with a wiped disk it
could only destroy. It also runs when a majority lives but has no replica, as the three witnesses of a match with one standby can.

## Who says `unresolved`

| Rule | Wrong when |
| --- | --- |
| The API node reaches no quorum. | That node is isolated. |
| Two nodes agree. | Both are in a minority. The last node of three could also never say it. |
| The store has no recent report. | The replicas have lost only the store. |
| The store has no recent report, a node reaches no quorum, and none of four other machines contradicts it. Chosen. | The match is cut off from the store and from all five. That cannot be told from a failure, and the phase returns to `running`. |

The cost is that no match is `unresolved` during a store outage. The backend could not read or acknowledge it then anyway.

Each node starts a scan of the stale rows with probability 1/nodes twice a second. A fixed interval proportional to the
cluster's size gives the same rate, but no scan for minutes after a large cluster starts.

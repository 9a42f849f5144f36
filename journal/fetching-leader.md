# A replica that lacks the older events may lead

## Problem

A seed omits the older events, which the new replica [fetches afterwards](event-history.md). Until it had them, its disk did not count and it
could not lead. So a match whose only standby was fetching saved no event, and was aborted if its primary failed. The window was the rest of a fetch of
over 500 ms: seconds for millions of events, and longer on a slow disk or link.

## Design

The omitted events were saved before the seed was cut, so they are on two disks whatever happens to the new replica. Three rules keep them reachable.

| Question | Choice | Why not otherwise |
| --- | --- | --- |
| What a seed holds | The newest events, the unsaved ones, and all that a client has not acknowledged | The primary's whole memory has at least 2 s of events, which in a storm is megabytes. |
| A seed from a replica that lacks events | Everything that it has, so all its successors lack the same range | Fetching backwards would bound the memory, but the spool and the journal's records run forwards from 1. With a range per replica, each further failure would leave another range on one disk. |
| Where a leader finds the events | In the archive file of a former replica. Its holder already asks the primary every 3 s whether it may delete it, and now names itself in that call. | A list of former members in the record would be stale after their restart, and add writes. |
| When a holder may delete | When two members have durably all events from the holder's first on | A flag for "complete" would keep every partial copy, and fail every drain, for as long as the older events are away. |
| A match that finishes without them | A partial archive file, and `missing_event_count` in the result | Keeping the log open until they return gives no result if both disks are gone, and a restart needs the partial file anyway. |
| Merging | In `commit_copy`, whenever the newer of two copies starts later. The holder of a partial copy fetches any listed copy that starts earlier. | It reuses the transfer of copies. A partial copy does not count as a replica of a complete one, so a draining holder passes its own on. |

**Which events of an old copy are right?** A deposed primary's log can have other events under the same sequences. The first idea was to trust a copy up to its
recorded saved tick. That record lags by an fsync, and a kill loses it, so the last events before the seed could not be proved. A seed now names the term of its last omitted event:
a log of that term or a later one agrees with it as far as both reach. An earlier term's log is trusted up to its saved tick. A copy whose creation
time differs by more than 5 minutes is taken for an earlier match with the same id; the file has no exact identity, and adding one would make 0.2.0 refuse all new files.

Only a partial file has the header's version 2, so complete files are unchanged, and no older release takes a partial one for whole.

## Removed

The 500 ms wait before a fetching spare was listed, the unpaced mode of the fetch with its 250 ms detector, and the abort with its excuse in the checks. The fetch's
longest timeout rose from 400 ms to 2 s, because it made no progress on a disk with slower reads. One timer is new: the 30 s after which missing events are reported.

## Wrong guesses

The seed first named its own term. That is safe, but right after a takeover no disk may have a frame of that term. Two of 100,000 sweep seeds (6006718, 6078986) lost the other
replicas at that moment, and the intact disks were then refused, so delivered events were reported as missing. The two disks that saved an event always reach that event's term. Each replica
therefore keeps the first event of every term, and passes that list on in its seeds.

Since the new disk counts at once, every spare was at first listed at once. A test that kills the three original replicas in turn, each as soon as the record
lists two standbys again, then left the older events on dead nodes only. An operator waits for the same signal. So a fetching spare is listed only if the match has no other standby.

## Limits

- While the older events are away, the replicas keep all newer ones in memory and in their seeds, and do not trim the log.
- A merge holds both copies' events in memory, on the archive thread.
- A file holds one range. If a node gets two copies with events missing between them, the older becomes an orphaned file, without a log line.
- All of this ran in the simulator only, in `event_history_test.cpp` with 90,000 events, and in the sweep.

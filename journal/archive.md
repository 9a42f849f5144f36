# Keeping finished matches

## Problem

The backend may fetch a match's events and result from any node, long after the match has ended. They
must stay on two machines until it acknowledges them, through restarts, lost machines and rollouts,
while the replay data beside them expires. None of the alternatives below was built; they were
rejected on these counts.

| Option | Why not |
| --- | --- |
| Keep them in etcd | 266 kB per 10-minute match. At 4,000 matches that is 1.8 MB/s of writes to the store that failovers depend on. |
| Keep them in the replicas' memory | Unbounded if the backend is down, and lost at a restart. |
| Serve them from the journal | One unacknowledged match pins the node's whole log, of which its own frames are already 137 times its events, and a read means a scan. |
| A file per match, and its holders in the match's record | Chosen. |

## Decisions

- **The log stays open until the archive file is durable.** A crash at any point then leaves either
  the file or an open log, from which the next run derives the file. One path covers a crash at the end
  of a match and the power loss of the whole cluster.
- **Holders list themselves.** Looking up the last members by node name fails after a rollout, because
  worker records are keyed by game build. A holder that announces itself needs no look-up.
- **The primary lists all three copies at once.** At first each holder read the record, compared-and-swapped
  itself in and read it again: about ten etcd requests per match (real, `control_bench`), and 200 match
  ends per second drove etcd's latency to 1-4 s. Now the primary asks its standbys, writes once, and passes
  the new record on. The acknowledgement takes one read and one write.
- **A holder watches one partner, not etcd.** Polling the record would cost one etcd read per copy and
  interval. The partner's answer also spreads an acknowledgement: its copy is gone.
- **Repair waits 3 s.** The three replicas write their files within milliseconds of each other, and the
  first to be listed would otherwise make a fourth copy of every match.
- **A stopping node hands its copies over, across builds.** In a rollout all three holders are
  cordoned and exit right after the match, and their machines may be replaced.
- **A missing record is restored, not taken as permission to delete.** The opposite rule would turn an
  etcd restore, or the restart of a standalone node, into data loss. The next section has the exception.

## A record that was deleted, or lost?

At first every missing record was restored. A node that was down for longer than the retention then
brought an acknowledged match back, and as *aborted* if it had died during the match. `ExpiredRecordTest`
reproduces both. The holder must tell a deletion from a loss. Only the last option was built.

| Option | Why not |
| --- | --- |
| Keep a small tombstone for ever | About 100 bytes per match: etcd's default quota is full after six weeks at 500,000 matches a day. |
| Delete a record only when every holder has confirmed | Removed standbys and spares hold logs that the record does not list, a destroyed machine never confirms, and a disk image from last week is not a holder at all. |
| Never restore a copy that is older than the retention | Loses a result that waited for its backend while etcd was restored. |
| A time up to which records have been deleted | It moves on after a restore too, and then covers the matches that the restore lost. |
| etcd's revision or cluster id | A restored cluster reuses revisions, and the id follows from its peer URLs and token. |
| The periods in which etcd was written to without a gap | Chosen. A restore leaves a gap from the backup to the restart, and exactly the matches created in that gap are lost. |

The sweeper extends the newest period every 5 s, which costs the fleet one write in that time and at most
one read per page. A gap of over 15 s starts another. No match is created during an outage, so outages do no harm,
except that a match from the last seconds before one looks like a match from the first seconds after a
backup. Such a copy is neither served nor deleted.

The match's creation time is in a block after the archive file's pages, where earlier releases do not
read, so both directions of a rollout open each other's files. A file without it is restored, as before.

A wrong deletion needs all of: a restore that is complete within 15 s of its backup, a match from those
seconds, and all its holders down for half the retention. The match's log is then still in their journals.

The same reading found two smaller faults. A record that was restored from a partial copy stayed *aborted*
when the complete copy returned. And the copy of a deposed primary, which can end after the match's last
tick, counted as complete: with the other disks destroyed, the backend got an empty result instead of an error.

## Aborted matches

Their replicas end at different ticks. Waiting for all of them could block forever, and serving the
first copy could omit saved events that a slower machine holds. Reads wait 3 s and then use the longest
copy; a copy that returns later extends the answer. A flag for "complete" was considered and dropped:
a wiped or stale disk answers like an intact one, so the flag could not be trusted.

## Cost

Encoding the file of a 10-minute match takes 0.2 to 0.5 ms on the worker (`match_bench`,
`encode_archive_file`; real, on a loaded machine). The disk work runs on its own thread. In the
simulator a second copy is back within 15 s of a machine's loss (`tests/node/archive_test.cpp`).

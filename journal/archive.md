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
one read per page. A gap of over 15 s starts another. The match's creation time is in a block after the archive
file's pages, where earlier releases do not read, so both directions of a rollout open each other's files.

The periods alone left four faults. Each has a case in `ExpiredRecordTest`.

| Fault | Fix | Rejected |
| --- | --- | --- |
| A restore within 15 s of its backup left no gap, so a result from those seconds was deleted. | A worker extends only a record whose revision is above that of its own registration. A restore stops all nodes, so none qualifies. | A shorter gap only narrows the window, and each slow write would end a period. |
| A match from just before an outage looks like one from just after a backup. Its copy was neither served nor deleted, so after a restore the backend got no result. | The holder cannot tell, but the sweeper knows: it leaves a tombstone when the periods do not cover the match. Without either proof the holder restores. | Restoring without tombstones brings acknowledged matches back after each outage. |
| A file of an earlier release has no creation time, and was always restored. | Tombstones too. The continuity record lists the builds that have written it, which the earlier release never did. | The file's modification time changes when a disk is copied. A tombstone for every other build adds a day of them per rollout. |
| A backup from during the match listed none of its last members, which took their complete copies for those of removed replicas. | A copy with a later term than the record is kept. | |

The record has no creation time, so the sweeper bounds it by the last tick at 20 ticks/s. A full region writes
about 17,000 tombstones per etcd outage and 500,000 once for the upgrade (extrapolated from 350 ten-minute matches a
minute). A record that the earlier release deleted itself has left no evidence: store and disk are then the same as after a
restore, so that copy is restored.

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

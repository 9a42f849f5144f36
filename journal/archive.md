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
  etcd restore, or the restart of a standalone node, into data loss. The cost: a node that was down for
  over a day brings an acknowledged match back, and the backend sees it again.

## Aborted matches

Their replicas end at different ticks. Waiting for all of them could block forever, and serving the
first copy could omit saved events that a slower machine holds. Reads wait 3 s and then use the longest
copy; a copy that returns later extends the answer. A flag for "complete" was considered and dropped:
a wiped or stale disk answers like an intact one, so the flag could not be trusted.

## Cost

Encoding the file of a 10-minute match takes 0.2 to 0.5 ms on the worker (`match_bench`,
`encode_archive_file`; real, on a loaded machine). The disk work runs on its own thread. In the
simulator a second copy is back within 15 s of a machine's loss (`tests/node/archive_test.cpp`).

# Nothing grows with a match's age

## Problem

Every replica kept all events in memory, a seed held them all, and an archive was encoded in one call. All three ran on the worker's thread.
With 3.6 million events, making a seed outlasted the failure timeout, so the spare was dropped and the seed began again.

`scripts/measure_old_match.sh`: real processes, four nodes, eight other matches, on a loaded machine (load average 25 to 65 on 32 cores). The
tick start delay is the histogram's bucket of the slowest tick, and includes that noise: it reached 25 ms before any fault.

| | 44952ff, two runs | Now, three runs |
| --- | --- | --- |
| Primary changes after one node is lost, beyond that node's own primaries | 90 and 61 in 30 s | 0 |
| A new standby | not within 30 s | after 6.8 to 7.1 s |
| Slowest tick meanwhile, after the first second | 500 ms | 10 and 25 ms (two runs) |
| Slowest tick when the match ends | 500 ms | 5, 25, 25 ms |
| The result is readable after | 0.9 and 1.0 s | 0.8 to 1.0 s |
| Largest node | 526 and 528 MB | 50 to 52 MB |
| `match events` (one run) | 1,471 MB, 82 s | 20 MB, 61 s |

## Where the older events live

| Option | Verdict |
| --- | --- |
| A durable event file per replica, which becomes the archive by a rename | One write per event, and an end in constant time. But a log would no longer be complete by itself: export, replay and the checker would merge files that an acknowledgement deletes, and the archive would need a new format. Not built. |
| In the journal, as records after the seed, with a scratch file as a cache | Built. Durability, recovery and every tool work as before, on one log, and the archive format is unchanged. The price is a second write, and a copy at the end, in parts of 1 MiB. |

A damaged cache is written again from the journal. Memory is freed once all clients have acknowledged an event, or after 35 s, when a client that lacks it
would be disconnected anyway. The log remembers each viewer's last dropped event, so a sender cannot skip one whatever the policy is.

## When a new standby counts

This changed twice.

1. **Listed early, unable to lead.** Written first and dropped before it landed. Reading the archive rules showed that the standby it replaces would
   delete its copy on its return, which left the older events on one disk: more risk than before.
2. **Listed only with all events.** Safe by construction, with one flag in replication. But a match with no other standby stalled for the
   whole fetch. The promise check measured 2.15 and 2.45 s with 2 million events, and it grows with the events.
3. **Both**, as built. A spare is listed early only if the match has no other standby and the fetch has taken 500 ms. A replica that is replaced, or recovered
   after a restart, keeps an archive copy until the primary confirms a standby with everything on disk. The same two checks then had gaps of 0.69 s (real, one run each).

Not built then, but [later](fetching-leader.md): counting the new disk for new events at once, and letting a fetching replica lead. Either would need export and archives to merge partial logs. So while an
only standby fetches, snapshots and inputs flow but new events wait. If the primary fails in that time the match is aborted, as it was when a seed had not
arrived. The sweep found that case once in 20,000 seeds (203448), because `standby_set_complete` had claimed protection too early. The event now waits for the history,
and the check counts that loss as the second.

## The fetch

It is a series of calls, at most 32 KiB every 2 ms. The first version always asked for 32 KiB and relied on the calls' own retransmission. On a link with 13% loss, a
small history then took over a second (sweep seed 1122), because one lost datagram loses a whole response. The size now starts at 8 KiB, doubles with each answer and falls to a quarter after
a timeout of two round trips. One call is in flight, so a long round trip lowers the rate in proportion.

## Trimming live logs

An open log pinned every segment since its start, and state frames can write megabytes a second. A trigger by a replica's own bytes does not work, because segments are shared: one quiet match would
pin the frames of all others. So the writer says when its oldest segment is in the way, and then every replica writes its history and a checkpoint again. The history comes first, so that one start record switches logs
atomically. A new log id would have needed no change in the reader, but recovery tells by that id whether its replica was a member. Trimming has only been run in the simulator.

## Still linear in the events

The archive thread verifies a whole file in one task. `match export` and `replay` hold one match's events in memory, and so does the repair of a damaged cache. The limit of 256 MiB per match is unchanged.

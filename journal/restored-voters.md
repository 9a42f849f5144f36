# Voters that outlive a restart, and other late findings

The findings with a seed come from the simulator's sweep, and the others from an independent check on real processes.

## A finished match was aborted

Rule O2 allows `ended` only if each earlier record has a voter with a later one on disk. Otherwise outcome recovery could start from
that record, get a report from each of its voters, and abort a match that has ended. Three seeds broke this chain, and their matches
were aborted after the last tick with "the voters could not fsync".

| Seed | How the link was lost |
| --- | --- |
| 7000018, 9524436 | One of two voters decided alone, and was killed before its fsync. Both restarted nodes had only the old record, and a restarted node never changed an entry. |
| 9513427 | The only voter that could link a record had a full disk. It was dismissed 10 s after its removal, 1.7 s before its write became durable. |

| Option | Verdict |
| --- | --- |
| Wait for the fsync before each decision. | Not built. It puts the disk into every failover, and a full disk would stop one. |
| Let the primary ask the old voters. | Not built. A later primary does not know them, and the record's field list is frozen. |
| Announce the link of a recovered entry for longer. | It cannot help the first two seeds, where no disk has a later record. |
| Restore the voter from its entry, without a vote. | Chosen. It reuses the rule for removed voters, and replaces the separate announcement of recovered entries. |

A report must never change, so a restored voter may store a later record only if it has never reported. That needed two more changes.
A report now waits until the entry says that the voter has stopped. The model's mutant `OMIT_O5_DURABLE_STOP` changes an outcome without
that. And recovery searches for a later record *before* it requests reports. In the old order, both restarted nodes had reported within
100 ms, and only then found that the match was playing.

The cost is that a live voter with a full disk no longer reports, so its match stays `unresolved` until that disk has room. A restarted
one already had to write. If no voter of the old record returns with its disk, the match is still aborted, and nothing else would be safe.

## One `result_revision` named two contents

In seed 9536972, a backend read a result with 17 events at revision 1. The store was then emptied, the deposed primary uploaded its 9 events
first, and that was revision 1 again. The backend's pinned read returned those 9 as the last page. My first guess, that the result claimed
too much, was wrong: each single answer was right. An acknowledgement of revision 1 could likewise have deleted events that nobody had read.

| Option | Verdict |
| --- | --- |
| The store's time in microseconds | It increases, but makes a clock responsible for safety. |
| A hash of the content | It needs no clock, but a backend could not tell which of two revisions is later. |
| A count of changes, followed by 32 bits of that hash | Chosen. Existing rows need no upgrade. |

## `may_lack_events` after a power loss

An abort by outcome recovery keeps the flag even when every replica has uploaded. I left that. The same uploads result from two disks that
were restored from backups, which may have lost saved events, and nothing outside those disks tells the cases apart. Clearing the flag
would turn a cautious answer into a wrong one. `missing_nodes` is empty in that state, which tells a backend that nothing more will come.

## A delayed registration took a chosen id

In seed 8100888, the first attempt of a creation timed out at the store, and the second succeeded. The row was deleted, and the first
registration then committed. The id named an aborted match without a tick.

Letting any live match displace an owner that has only registered would have been simpler. But a confirmed creation could then lose its
id for 4 s, until its first report. So the id passes only after recovery has aborted the owner at its first record, without any copy.

## A standby with a stopped game

A standby on state frames sent its game no request between the load and a restore, whose timeout is 60 s. It now sends a heartbeat every
second, and one before the restore, each with the timeout of a tick. I rejected reading the process state, because a stuck main loop of an
engine looks like a running process.

## A level that no longer loads

A match needs a standby for its frames, not for its game. After one failed load, a stalled match therefore accepts a learner whose load
fails too. An abort after a timeout was the other option, and would have ended matches that a repaired file lets continue.

My first version left such a standby without a game for ever on three machines, where nothing can replace it. It now repeats the load.

## A token that a kick had revoked in advance

A standby issued a token with its own last tick, which could precede a confirmed kick that only the other standby had. Waiting until both
logs are sealed would stop tokens while the primary and a standby are paused. Instead, a tick with a kick is confirmed only when every standby
has it. That delays a kick by the failure timeout when a standby has just died.

## A confirmed match that no disk knew

A creation with a generated id was confirmed when a second machine had its record in memory. After a power loss within the first fsync, the id
answered `unavailable` for ever, in 11 of about 550 matches of the check's power-loss runs. Waiting for the row would make such creations need the
store. The creation now waits for the primary's fsync of the record, or for a saved tick if that disk is slow.

## An abort that was only in memory

Outcome recovery's abort reached no disk before the store had it. A node that restarted during an outage of the store, without the other voters,
then answered `unresolved` for a match that it had reported as aborted. The stopped entries now store that record. The answer does not wait for
their fsync, so a power loss within it can still show `unresolved` once more. The match can then only be aborted again.

## What else the sweep found

Three sweeps from seed 9500000 covered over 35,000 seeds, on three successive commits, and were stopped early. They had no violation. These are their
15 failures other than 9513427.

| Seeds | Cause | State |
| --- | --- | --- |
| 9514303, 9527166, 9528724, 9531432, 9535678 | Under overload, seconds with fewer than 20 snapshots, or a refusal above that rate | A known issue. After the changes of load control, 8 of 40 runs of these files with neighbouring seeds fail. |
| 9511486, 9517397, 9518482, 9521567 | Play waits for a level load, after a crash of the game or a divergence. | A known issue, which the sweep now marks |
| 9505085, 9512573, 9517464 | One second with 17 or 18 snapshots under a downlink cap | None of 24 runs with neighbouring seeds fails at the later commits. I did not find the cause. |
| 9502642 | Only a throttled machine can take the new standby. | A known issue, which the sweep now marks |
| 9520056 | A game at 20 ticks per second needs 70% of its worker. | A known issue |
| 9523361 | A client with a downlink cap resumes late after a throttled primary's handover. | A known issue, not analysed |

# One saved tick for a finished match

**Problem.** A result's `saved_tick` was the highest watermark that an uploaded copy had recorded. A standby learns the watermark a message
late, and a disk records it up to 0.5 s late, so the value was a lower bound that depended on the order of the uploads. Standbys closed
their clients at their own watermarks. Independent, model-run tests showed five wrong answers from this one cause
([bugs/saved-tick.md](bugs/saved-tick.md)).

**Decision.** The primary writes its saved tick into the aborted record, and stops advancing it when it proposes. Without that value, the
whole uploaded log of an aborted match counts as saved. docs/replication.md has the table.

| Option | Outcome |
| --- | --- |
| Fsync the watermark before the release | Rejected, not built. Each event would wait for two fsyncs in a row. |
| A tick in two copies is saved | Rejected. The second copy may be missing or lost, and the value would then exclude delivered events. |
| The second-longest log, and the longest while a copy is missing | Rejected. It is tighter, but falls when the last copy arrives, which withdraws events that a backend has paid. |
| The longest log | Chosen for aborts without the primary. The logs of listed replicas are prefixes of each other, so the value only rises. |
| `min_tick` as the field | Rejected. Stored aborted records have a `min_tick` with another meaning. The value is appended to the extension, which old readers ignore. |

A first draft let every primary write the value. A new primary starts with a standby's watermark, which is below what its predecessor has
released. It now writes the value only after it has saved the whole log that it inherited.

**Unresolved matches.** Such a match can resume and replace its unsaved ticks, so only the recorded watermark counts. The first design served no
event beyond it. That loses confirmed commands if the match stays unresolved and the backend gives it up, as
`AbortedResultTest.HasTheEventsThatOnlyARemovedStandbyStillHolds` shows. A read that names the `result_revision` therefore still gets them,
beyond `saved_tick`, and fails once the match has resumed or finished.

**Cost.** After a failure of the primary, the result can count events as saved that no client has seen: those of the last fsync, or up to
0.5 s of ticks if the primary was cut off. They did happen in the match's only surviving history. Its clients are [told so](bugs/abort-hid-missing-events.md).

## What stays open

**`may_lack_events` after a power loss.** Compare two runs. In the first, all machines lose power at time T. In the second, their disks are
copied at T, the match saves further events without reaching the store, the machines lose power, and the copies are restored. Every disk and the
store then have the same bytes in both runs, so the results are equal. The second lacks saved events and must have the flag, so the first has it
too. Clearing it once every replica has uploaded gives the wrong answer that
`ResultLimitTest.ResultFromDisksThatWereRestoredFromBackupsSaysThatItMayLackEvents` forbids. Only a counter outside the disks that is written
before each release could tell the runs apart, which would put the store or a hardware counter into every tick with an event.
The premise is that the flag is promised for restored disks too, although the second run exceeds the tolerated losses. The argument covers only
the loss of every node that saw the later ticks. An independent, model-run review agrees with it.

Two ways to tell the runs apart were considered later. The store's `live_time` exposes a backup that is older than a report interval, but not a newer one, for
which a cleared flag would be false. A file's inode and birth time expose a restore of files, but not one of a block device.

**A drain's status 3 after a power loss** was listed here as unavoidable, and [is fixed](bugs/drain-after-power-loss.md).

## The checker

Each fix was disabled in turn, and the simulator's checks were run. All passed with the fixes.

| Disabled fix | What failed |
| --- | --- |
| The saved tick of an aborted result | 13 of the first 459 sweep seeds |
| No unsaved events of an unresolved match | 2 of 600 seeds |
| The revision covers the saved tick and the phase | None of 600 seeds, but 3 of 3 seeds of `ResultFaultsTest.ResultThatIsUnresolvedAndThenAbortedChangesItsRevision` |
| A standby releases through the final saved tick | `ResultFaultsTest.ClientsAndTheResultHaveTheSavedEventsOfAnAbortedMatch`. The sweep did not yet draw `abort_match` then. |

The simulated backend always names the revision, so only `ServedRangeTest` covers an acknowledgement without one.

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
0.5 s of ticks if the primary was cut off. They did happen in the match's only surviving history.

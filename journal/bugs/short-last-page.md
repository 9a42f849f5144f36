# The last page of an aborted match ended before the result's last tick

**Found by** an independent, model-run test of the core.

**How it showed.** The backend read a result with `last_tick` 67 and no missing node. The holder of the longest copy then failed,
and the last page of events ended at tick 62. No saved event was missing, only unconfirmed ones, and the longer copy was kept.

**Cause.** Each read uses the best copy that answers, and only a result says which nodes are missing.

**Fix.** If the copies of an aborted match differ in length, the first read of the result sets `served_result_range` in the
record. While that range is longer than the best copy that answers, no page is the last, and a read after the copy's end gives
`unavailable`. That ends when the holder returns, or when the result is read again and names it in `missing_nodes`.

**Follow-up.** An independent, model-run test of that fix restarted the holder with an empty disk. It received the shorter copy,
whose listing replaced the longest, and the rule applied only while a listed copy was unreachable. It now applies until the result
is read again. If no read was recorded, a change of the listings sets `served_result_range` to the shortest copy's range, so a
backend that reads the events first does not wait. `LostLongestCopyTest` has one test for each of the two changes, which fails
without it.

**Cost.** One write to etcd for each such match. If the holder never returns, a backend that repeats only the read of the events
keeps getting `unavailable`, whose message tells it to read the result again.

**What remains.** The last page can still be short in three cases, which are a known issue.

| Case | Why it is not fixed |
| --- | --- |
| The events are read before the result. | A failed node cannot be told from a destroyed one. Withholding the last page would stall such a backend forever, even if it starts over, and 0.3.0 allows that order. |
| The result was read during an etcd alarm. | The read cannot be recorded, and such a result must stay readable. |
| Another caller has read the result since. | The cluster does not tell readers apart. |

**Failed attempt.** The manual first only advised reading the result after the events. If the holder returns in between, that
result names no missing node either.

**Tests.** `LastPageTest.LastPageWaitsForTheCopyWhoseResultWasRead` and `ShorterCopyHasALastPageOnceAResultHasNamedTheMissingNode`
fail without the fix. `LastPageKnownIssueTest` shows the first two remaining cases. On real processes, the last page ended at tick
63 of 67 without the fix. With it, the read gave 503, and all events once the holder was back (one run each).

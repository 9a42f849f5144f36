# An ended match stayed `aborted` after a restore of etcd

**Found by** an independent, model-run test of the [fix that made a standby's abort final](abort-became-end.md), in 2 of 2 runs.

**How it showed.** A match ended while one standby was partitioned. Its players got `match_ended`, and the backend read `ended`.
The other two nodes were stopped, etcd was restored from an earlier backup, and the partition ended. The standby aborted the
match, and all nodes answered `aborted` from then on.

**Cause.** The abort was final against the saved end of any member. An archive file did not tell an end that etcd had recorded
from one that nobody had been told of.

**Fix.** A running replica writes a copy with the saved end only if it has not read an abort, normally after it has read `ended`.
A copy that is instead recovered from an open log is now marked, and a standby's abort is final only against a marked copy.

**Cost.** The mark is a second page without events, which earlier releases skip. All other archive files are unchanged.

**Rejected.** A holder could record the end although a standby is alive. That is a race: in the log of the failed run, the standby
aborted the match 6 ms after it reached etcd, while the holders were still starting.

**What remains.** If every copy is marked, the end is recorded only after the crash or just before it, and a restore then removes
it, the standby's abort stays (`LastTickKnownIssueTest.EndFromRecoveredLogsReplacesTheAbortByAStandbyAfterARestore`). A holder would
have to rewrite its file once it reads `ended`. That was not attempted.

**Test.** `LastTickTest.RecordedEndReplacesTheAbortByAStandbyAfterARestore`.

# A match became `ended` after a standby had aborted it

**Found by** an independent, model-run test with random faults, once.

**How it showed.** The primary and one standby were killed at the last tick, during an etcd outage. The third replica aborted
the match, and its players got `match_aborted`. When the two nodes returned, the match became `ended`.

**Cause.**

1. A standby that could not take over proposed an abort even if it knew that the last frame was saved. So did a standby that
   restored a deleted record.
2. Any copy with a saved end turned an abort into an end. That rule is meant for a record from a backup.

**Fix.** A standby that knows of the saved end proposes `ended`. The abort by a standby that does not know of it is final,
unless the saved end is of a later term or of a replica that the record does not list, which shows that the record was outdated.

**Cost.** Such a match stays `aborted`, although it has every event and the game's result once a killed node is back. At first
the rule also [kept a recorded end from returning after a restore of etcd](end-stayed-aborted.md).

**What remains.** If all replicas fail between the saved last frame and the write of the end, the record scan aborts the match,
and it becomes `ended` when a node returns (`LastTickKnownIssueTest`). The disks and etcd are then in the same state as if the end
had been recorded and reported just before the failure, and a restore had removed it. That case requires `ended`, so either
rule is wrong in one of the two.

**Tests.** `LastTickTest.LastStandby*` and `LastTickTest.AbortByAStandbyWithoutTheLastFrameIsFinal`.

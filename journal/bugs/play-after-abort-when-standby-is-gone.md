# A primary played on after the abort when its partition ended

**Found by** the simulator's sweep: seed 1813, after unrelated changes of timing.

**Symptom.** A primary and one standby were cut off for 15 s, stopped by rule L8, and the others aborted the match. When the partition ended, the primary saved
further ticks before it learned of the abort.

**Cause.** Rule L8 ignored voters that are known to be gone. But the standby that aborts a match then discards itself, so the first answer after the partition can be that it is gone.

**Fix.** During a suspension, and after a pause of the primary that may have hidden its start, such a standby still counts.

**Cost.** If that standby has merely restarted after the 8 s, play resumes only once a quorum has replaced it.

**What remains.** A witness that is known to have restarted still ends the suspension, although it may have voted for an abort. Counting it too made
`PeerPartitionTest.MinorityGivesNoAnswerAfterTheMajorityHasAbortedAndRestarted` fail, because some requests then got another error than `unavailable`. That was not traced.

An independent, model-run review then showed that remainder on real processes. After the abort, the three other voters restarted on empty disks, and the primary had no store.
It saved about 250 further ticks (one run). No client saw them, because the standby had already told the clients, and the outcome stayed `aborted`.
`MinorityKnownIssueTest` is expected to fail.

**Test.** `MinorityTest.StaysStoppedIfTheSilentStandbyTurnsOutToBeGone`. The case of the pause has no test.

# A refused removal of a standby froze a match for the rest of an alarm

**Found by** an independent, model-run test of [that fix](start-of-alarm-freezes-matches.md).

**How it showed.** A standby paused for 300 ms just after an etcd alarm had begun, and the other was killed 7 s later.
Play stopped until the alarm was disarmed.

**Cause.** The primary proposed to remove the first standby before it knew of the alarm. A refused proposal stays pending,
so the match depended on the second standby alone.

**Fix.** The read that precedes such a proposal asks etcd for its alarms too. If another request of the worker was answered
within the failure timeout, that read is skipped, so the window is narrower but not closed.

**Test.** `EtcdAlarmTest.ReadBeforeTheRemovalOfAStandbyRevealsTheStartOfAnAlarm`.
`StoreAlarmKnownIssueTest.PlayOutlivesAStandbyIfAnAlarmBeginsDuringTheRemovalOfTheOther` shows the remaining window.

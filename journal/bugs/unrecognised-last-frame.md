# An ended match had no readable result after takeovers at its last tick

**Found by** the sweep's check of results, in seed 330831.

**How it showed.** Both machines of a match with one standby restarted in turn after its last tick. The match ended, and its
result stayed `unavailable`: "no running node has reported a complete copy". Both nodes had every event.

**Cause.** Each restart made a copy from the log of a former replica, whose last frame was not saved yet.

1. A holder took its copy for complete only if it had the record's term, a saved end, or the id of a last member. These copies
   had none of the three, so they could have been those of a deposed primary.
2. The last members then wrote copies with the saved end. The nodes discarded those, because the earlier ones had the same position.

**Fix.** A replica that records the end also writes `complete_position` if the last frame is of an earlier term. Of two copies
with the same range, a node keeps the one with the saved end. Otherwise, a lost record would be restored as `aborted`.

**Tests.** `LastTickTest.CopyOfAFormerPrimaryIsServedIfItHasTheLastFrame`,
`LastTickTest.CopyWithTheSavedEndReplacesOneOfTheSamePosition` and
`ResultFaultsTest.ResultIsServedAfterThreeTakeoversAtTheLastTick`.

# A broadcast ends one segment early at a standby that is cut off (open)

**Found by** a model-run review of the code. The simulator reproduces it: one standby is cut off 20 ms before the end of a segment, the primary dies 60 ms later, and the
other standby aborts the match. The first one's node then reports the end in place of that segment.

**Cause.** The record of a standby's abort has no saved tick, so any one replica that answers defines the end.

**Considered, and not built.** A replica could report the end only if its next segment would end after the record's `min_tick`. But that is a replicated tick, which can be
ahead of the saved one. The only survivor would then sometimes not report the end until the broadcast expires. Publishing up to `min_tick` would release unsaved events.

**Test.** `BroadcastKnownIssueTest.StandbyThatIsCutOffWhileTheOtherAbortsReportsNoEarlyEnd`, expected to fail.

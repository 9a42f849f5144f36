# A `BroadcastPlayer` dropped events after a long frame

**Found by** an independent, model-run test of the clients. A viewer that was suspended twice lost 34 of 741 events, without an error.

**Cause.** `advance` played the elapsed time and then discarded the older history, before the game could poll its events.

**Fix.** It discards first, by the tick that the previous call has reached.

**Test.** `BroadcastPlayerTest.LongFrameLosesNoEvent`.

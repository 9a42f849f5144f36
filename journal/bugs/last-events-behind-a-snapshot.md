# A session that ended during a large snapshot never got its last events

Found by an independent, model-run test of the client library. After a kick or the end, the client got 0 of 20 saved events on an idle
link, and `too_far_behind` 10 s later. After an abort it got `match_aborted`, with no sign of the loss.

**Cause.** Event blocks wait for the unsent shards of a paced snapshot. Only a tick sends those, and an ended session has no tick.

**Fix.** The delivery of the last events discards the shards. `match_aborted` and `crashed_game` now need all saved events, as `match_ended`
and `kicked` do. `replaced` does not: a replaced client that was told `timed_out` would rejoin and displace its successor.

**Cost.** The client does not get that snapshot, which it did not get before either.

**Tests.** `PacedSnapshotEndTest`, and `SessionEndTest.ClientThatNeverTakesTheLastEventsOfAnAbortedMatchIsTooFarBehind`.

# `match_aborted` hid that the last saved events were missing

**Found by** a model-run review of [the saved tick](../saved-tick.md).

**Symptom.** The primary and a standby failed. The other standby's clients got `match_aborted`, and lacked events that the result counts as saved.

**Cause.** The failed replicas may have saved and released ticks that the survivor never received, so no delivery can close the gap. One reason
stood for both kinds of abort.

**Fix.** A replica sends `match_aborted` only if the record has a final saved tick, or if it has released every event of the primary's whole log.
Otherwise it sends the new reason `match_failed`. The other ends of a session already became `timed_out` or `too_far_behind` without their events.
The simulator's check of `match_aborted` has lost its waiver.

**Cost.** Games must handle one more reason. `timed_out` would have needed no change, but tells a client to connect again.

**Test.** `ClientIsToldOfThePossibleLossIfAStandbyAborts`.

# Clients, event pages and results disagreed on which events were saved

Found by independent, model-run tests of the results and the quorums, on real processes.

| How it showed | Test in `SavedTickTest` |
| --- | --- |
| A standby uploaded an aborted match first. The complete result's `saved_tick` excluded delivered kills, in 5 of 36 matches. | `ResultOfAStandbyCoversTheEventsThatThePrimaryHasDelivered` |
| A standby told 24 of 40 clients `match_aborted` without their last saved events. | `StandbyDeliversTheSavedEventsOfAnAbortedMatch`, and `LaggingStandbyEndTest` |
| After a crash, a delivered kill was beyond `saved_tick`, and the example backend did not pay it. | `ResultCoversTheDeliveredEventsAfterAPowerLoss` |
| A follower of an unresolved match got 3 events that the match then replaced, and missed their replacements. | `UnresolvedMatchServesNoEventThatItReplacesAfterResuming` |
| A later upload raised `saved_tick` within one `result_revision`, in 5 of 12 matches. | `StoreConformanceTest.RevisionChangesWithTheSavedTickAndTheOutcome` |

**Cause.** Each reader took the lagging watermark of whichever copy it had. The revision ignored `saved_tick`.

**Fix and cost.** See [saved-tick.md](../saved-tick.md). The revision now covers the phase of the record, `last_tick` and `saved_tick`, so an
acknowledgement that races with an upload gets `failed_precondition` more often. An unacknowledged aborted result of an earlier release
gets the higher `saved_tick` at the upgrade, [with a new revision](upgrade-raises-saved-tick.md).

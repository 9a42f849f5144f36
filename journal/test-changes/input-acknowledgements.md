# The checks of acknowledged inputs

When acknowledgements moved to two disks, the bots began to follow `handle_input_replication`. An [independent, model-run review](fix-review.md)
noted that no scenario then checked the acknowledgement that a game sees. The bots now record both. All figures are simulated.

| Check | Unit test |
| --- | --- |
| An acknowledged input is in the replay, also of an aborted match. | `AcknowledgedInputThatWasNotAppliedIsLostEvenAfterAnAbort`, `AcknowledgedInputOfASessionAfterTheJournalsEndIsLost` |
| Two machines had synced its tick before the client got the acknowledgement. | `InputAcknowledgedBeforeItsSyncIsLost` |
| A complete result's `saved_tick` covers that tick. | `EachKindOfWrongAnswerFails` |
| The end of a match acknowledges every replicated input. | `EndOfTheMatchMustAcknowledgeEveryReplicatedInput` |
| While inputs are replicated, each is acknowledged within 2 s. | `AcknowledgementThatTakesOverTwoSecondsFailsUnlessTwoDisksAreSlow` |

The replay itself fails on a repeated or skipped sequence. The last check is only for the simulator, because a scenario does not control a real fsync.
The bots still wait only for the replication at the end of a run, so no seed has another timing.

| Server | Sweep seeds that fail one of these checks |
| --- | --- |
| Unchanged | None of 8,000 |
| It reports the replicated tick as saved, which was the behaviour of 0.4.0. | 47 of 60. `scenarios/power_loss.toml` fails too, and had no check that could see it. |
| It reports no saved tick. | 25 of 60 |
| It requests no periodic fsync for inputs. | None of 60, since the arena's events request enough. `InputsOfAMatchWithoutEventsAreAcknowledgedSoonButOnlyFromTwoDisks` is the test of that rule. |

## Changed tests

The ideal clients of `CheckerTest` now get an acknowledgement with each tick. Five tests that take ticks off the disks therefore expect `input_lost`
beside `event_undone`. `UnsavedTailOfAnAbortedMatchNeedNotBeWhatClientsSaw` and `EarlierTicksComeFromTheLogOfAnEarlierReplica` acknowledge no tick
that is on one disk. The two former tests of "acknowledged" inputs are now named for replicated ones.

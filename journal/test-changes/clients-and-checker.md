# The clients, the game processes and the checker before 0.5.0

An independent, model-run review of the changes since 0076fc84. Its author wrote only the last section's changes.

## Changed and removed tests

| Test | Verdict |
| --- | --- |
| `ClientWhoseReplicasWereAllReplacedResumesWithinTwoSeconds` | Stricter: the same scenario and bound, which must now hold. |
| Five tests of `CheckerTest` that also expect `input_lost` | As strict. Each still demands an exact list with its former violations. |
| `ReplicatedInputThatWasNotAppliedIsLostUnlessTheMatchAborted`, `UnreplicatedInputIsLostOnlyAfterADrain` | As strict. Their "acknowledged" sequence had been the replicated one. |
| `UnsavedTailOfAnAbortedMatchNeedNotBeWhatClientsSaw`, `EarlierTicksComeFromTheLogOfAnEarlierReplica` | As strict. `kAllTicks - 1` still demands every event, and turns off only the new check of the last acknowledgements. |
| `ScenarioRunTest`, `EachKindOfWrongAnswerFails`, `LargeFramesCrossALongAndLossyPath` | Stricter. They only add assertions or seeds. |
| `CrashEvictsItsPlayerOnceIfEitherStandbyIsKilledOrUnreachable` | Stricter: a view between 100 and 250 ms, instead of between 250 and 500 ms. |
| The waiver for a partitioned majority | Stricter. Its test tries 5 and 11 s, so it does not pin the 9 s itself. |
| `OlderEventsAreUnavailableOnlyWhileBothTheirHoldersAreDown`, `EndThatNoDiskHasBecomesAnAbortThatMayLackEvents`, `ResultAfterAPowerLossHasEverySavedEventButCannotProveIt`, `ClientTimesOutAndNeedsANewTokenAfterEveryMachineThatItKnowsHasFailed` | Accepted. They keep their faults and times, and assert the exact outcome where they had accepted any failure. |
| `ReusedIdTest` | As strict. Its steps moved into the fixture. |
| `ReusedIdKnownIssueTest`, removed | Accepted. `store prune` refuses less than a day, and a match that is created 12 hours after the owner takes the id. |
| `CrashAttributionTest` | As strict. Its earlier cases run without a memory limit, as before. |

The new check of the acknowledgements' delay runs only in the simulator. So does the check that both disks had synced before an acknowledgement.

## Claims that no design avoids a bug

| Claim | Verdict |
| --- | --- |
| A7, one machine for replicas | Agreed. A tick that is released from one machine is lost with it. |
| A8, both holders of older events are down | Agreed for two copies. An upload during the match would be a third. |
| A9, an end on old disks, and A10, `may_lack_events` after a power loss | Agreed. No machine can tell the two runs apart. |
| A11, a client without a live address | Agreed for a client that has only its token. More addresses would make it rarer, but any list can fail. |
| [An acknowledged result is offered again](../bugs/empty-result-after-restore.md) | Agreed while every node that knew of the acknowledgement is down. |
| [No design keeps 2 s on every link between the last two machines](../bugs/two-machines-on-a-slow-link.md) | Agreed for the two bounds that it states. Its four tests are above them, and rightly stay known issues. |

## Checks of the fixes

On real processes, on a saturated machine, so these are no latency figures.

| Change | Check | Result |
| --- | --- | --- |
| The wait of job threads | A deadlock beside a mostly idle thread | [A regression](../bugs/background-thread-excuses-deadlock.md), now fixed. A deadlock in C# or Godot ends after 1.1 s. |
| Blame near the memory limit | A leak in every input, in C++, C# and Godot | No player was removed. |
| The reserve beside a level load | Repeated loads that use up the memory with blocks of 100 B, 1 kB and 4 MB, and a leak after a level change | No tick crashed beside a load. The leak still ends its process. |
| Shards through a WebSocket backlog | A large view every 7 s at 1 Mbit/s, three runs each | The longest gaps were 1.6 to 1.7 s, against 5.1 to 7.7 s. There were 2 to 4 changes of primary in 30 s, against 2 to 5. |
| The same | Snapshots that exceed a link of 500 kbit/s, three runs each | The longest gaps were 0.2 to 0.5 s, against 0.7 to 1.1 s. |
| The earlier search | All known replicas are replaced, at round trips of 40 and 200 ms | The clients resumed within 1 s of their outage's end. |
| The bots' transport, and the checks of acknowledgements | Six scenarios with fewer matches, one of them with `--veth`, and a pause of all nodes for 4 s | No violation. |

## Changes of this review

`WaitOfALateRequestIsThatOfTheMainThread` now samples throughout its second, as a node does. With one sample, a sanitizer's thread that is runnable at that
instant would fail it. It keeps its bounds, and still fails if threads of a low priority count. No other model has reviewed this change.

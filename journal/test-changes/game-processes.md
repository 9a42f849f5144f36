# Changed tests for game processes

Model-written. A crash now ends a game's process and no node, so each count of stopped nodes became a count of
`game_crashed` events, and `CrashingPlayersTest` requires after every test that all nodes run.

| Test | Change | Reason and replacement |
| --- | --- | --- |
| `CrashNoticeTest.*` (`tests/node/crash_notice_test.cpp`) | Deleted | The notices are gone. `GameProtocolTest.ExecutingPlayerIsPublishedDuringItsCommand` and `CrashingPlayersTest.*` test the attribution. |
| `tests/runtime/game_watchdog_test.cpp` | Deleted | The worker times the response. See `GameProcessTest.EndlessLoop...`, `TickBelowTheTimeoutCausesNoFailover`, `PauseOfTheNodeDoesNotCountTowardsTheTimeout` and `FatalCommandTest`. |
| `CrashHandlerDeathTest.*`, `ProcessTest.RaisedFatalSignalEndsTheFirstProcessOfAContainer` | Deleted | A node has no handler of fatal signals, and a game is never process 1. |
| `BackgroundThreadsTest.ReportsTheWaitOfTasksThatShareACore` | Ported | Now `GameProcessSetTest.ReportsTheWaitOfLoadsThatShareACore`. |
| `ThreadLimitTest.BackgroundTaskRunsOnceAThreadCanStart`, `BackgroundTaskCompletesWithoutRunningAtItsStartDeadline` | Deleted | Only loads had a start deadline. See `GameProcessSetTest.FailedForkIsTheErrorOfItsProcess`. The remaining test is renamed `BackgroundTasksRunWhileNoThreadCanStart`. |
| `NodeThreadsTest.FailedThreadStartRefusesOnlyTheLoad` | Ported | The same command now affects only its game, so the load succeeds: `GameThatCanStartNoThreadRefusesNoLoad`. |
| `TakeoverTest.CrashNotice*` (4) | Deleted | See `CrashOfTheGameHandsOverWithoutATimeoutAndReachesEverySuccessor`. |
| `TakeoverTest.*ExitNotice*` (3), `SharedMachineTest.TakeoverDoesNotListASpareBesideAStandbyThatReturns` | Deleted | A takeover dropped its peer only after an exit notice. A crash of the game no longer costs a replica. |
| `RandomizedReplicationTest.*` | Ported | Same seeds and limits. A machine that crashed with an exit notice is now killed without one. |
| `SpareTest.LoadThatKillsItsProcessWithoutANoticeCostsThreeNodes` | Deleted | The crash budget is gone. See `GameCrashTest.LevelThatStartsToCrashCostsNoNodeAndTheMatchPlaysOn`. |
| `SpareKnownIssueTest.StandbyIsReplacedAfterUnrelatedFailuresOfThreeLoadingSpares` | Now passing | In `SpareTest`. |
| `SpareTest.SparesThatWereOnlyCutOffDoNotCountAsCrashes` | Ported | `StandbyIsReplacedAfterItsSparesWereCutOff`. The search no longer stops at three spares. |
| `MatchTest.FaultCommandsEmitAStormAndCallTheCrashHook` | Split | `FaultCommandEmitsAStorm`, and `ExecutingPlayerIsPublishedDuringItsCommand`. |
| `FailoverKnownIssueTest.FaultOfOneMatchLeavesItsNodeRunning`, `CrashOfACutOffPrimaryCostsOneNode` | Now passing | In `FailoverAfterGameCrashTest`. The second is `...CostsNoNode`. |
| `CrashDuringPartitionTest.*` | Ported | They count crashes: one if the primary has noticed the partition, and otherwise two. |
| `CrashingPlayersTest.*`; `KilledPrimaryTest`, first four | Ported | Same commands and evictions. A kill now costs one crash for each player, like any other. |
| `KilledPrimaryTest.MachineFailuresInDifferentInputsOfOnePlayerRemoveNoPlayer` | Deleted | It tested input tracing. The loss of a machine is no longer attributed to any input. |
| `KilledPrimaryTest.MachineFailuresInTheStepAfterTheSameInputsRemoveNoPlayer` | Replaced | `KillInTheStepAfterInputsRemovesNoPlayer` kills the game twice, because a third kill aborts the match. |
| `CrashingPlayersKnownIssueTest.*` | Now passing | `InputThatGetsItsProcessKilledEvictsItsPlayer`, `FatalInputsOfAllPlayersAbortOnlyTheMatch` and `StepThatAlwaysGetsItsProcessKilledAbortsOnlyTheMatch`. |
| `GameCrashTest.NextPrimaryKeepsTheCrashCountAndAbortsWithoutAStandby` | Ported | A crashing load is a failed load, so the standby waits for a spare: `LastStandbyTakesOverOnceTheLevelLoadsAgain`. |
| `GameCrashTest.RestoreThatCrashesBothStandbysAbortsTheMatch` | Ported | The match continues on state frames: `RestoreThatCrashesEverywhereAbortsTheMatchOnlyAtAFailover`. |
| Other `GameCrashTest.*` | Ported | They expect that no node stops. |
| `KilledLoadKnownIssueTest.*`, `GameCrashTest.CreationWhoseLoadsAreKilledCostsTwoNodes` | Now passing | `CreationWhoseSlowLoadsCrashCostsNoNode`. |
| `GameCrashKnownIssueTest.DrainCostsAtMostTwoNodesIfTheLevelCrashesEverywhere` | Now passing | `GameCrashTest.DrainCostsNoOtherNodeIfTheLevelCrashesEverywhere`. |
| `DirectorTest.GameCrashExplainsTheExitOfOneNodeOnly` and the two tests of a second exit | Replaced | The waivers are gone: `GameCrashExplainsNoExitOfANode`, and `GameCrashWithoutAFaultFails`. |
| `KilledProcessTest.InputThatGetsItsProcessKilledEvictsOnlyItsPlayer` | Ported | `FatalCommandTest.EvictsOnlyItsPlayerAndEndsNoNode/kill`, on three nodes instead of eight. |
| `OperationsTest.TickThatLoopsForeverAbortsOnlyItsMatch` | Split | Its backend command is not repeated, so the match survives: `BackendCommandThatLoopsForeverAbortsNoMatch`. The test of that name now loops in `step`. |
| `OperationsTest.InputThatBlocksForeverEvictsItsPlayerAndStallsOneWorker` | Renamed | No worker stalls. |
| `RestoreTest.CrashAbortsOnlyItsMatchAndTakesOneNode`, `SeedingTest.CrashInALevelLoadEndsOneNodeAndReachesTheBackend` | Ported | No node ends. |
| `slow_machines/two_machines.toml`, `two_machines_large_frames.toml`, `open-faults/sweep_9056059.toml` | Ported | Their `game_crash` served to end the primary's node and leave two machines. It is now a `kill` of the primary at the same time. |
| `SweepTest.*` | Unchanged | A drawn `game_crash` becomes a crash, kill or hang by the seed's remainder, so no other draw changes. |

In the simulator a load and a creation cost what they did before. With a creation that was 1 ms longer,
`LossyPrimaryTest.PrimaryThatCannotSendTheMinimumRateIsReplaced` failed in one of its 27 phases, and
`EventPageTest.PageIsShortAndNotTheLastIfItsPartsTakeTooLong` got a full page. Both depend on the phase of the ticks.

## Review of later changes

An independent, model-run review compared these tests with their earlier versions. None is weaker.

| Test | Change | Verdict |
| --- | --- | --- |
| `MatchWhoseReplicasHaveLostTheirGamesIsAbortedAfterItsPrimaryFails` | The primary is killed 200 ms after the second crash, instead of up to 1.5 s. | As strict. It asserts that the match still runs at the kill, so the takeover must abort it. A new test covers the primary's own abort. |
| `CrashOnAnotherThreadDuringAnInputRemovesNoPlayer` | Replaced by `OtherThreadCrashTest` and `CrashAttributionTest` | As strict together. The old test injected a crash of the input itself, which must remove the player. The simulator now assumes the attribution, and the second suite checks it on real processes. Neither covered [three cases](../bugs/suspect-aborts-match.md), which have tests now. |
| `FailedAllocationInARelevanceRuleEndsTheProcess` | It throws `std::bad_alloc` instead of calling the new handler. | As strict: that is what `operator new` does. It also checks the cause. |
| `DelayOfAllMachinesMovesNoMatch` | Now passing | Same scenario, bound and 100 seeds. Its variant with two matches is a new expected failure. |
| The other former known issues in `GameRecoveryTest`, `GameResourcesTest`, `HungDiskTest` and `ReserveInstanceTest` | Now passing | Same workloads and limits. |

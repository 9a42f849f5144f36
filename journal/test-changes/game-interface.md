# Test changes: crashes, loads and the game interface

| Test | Change | Reason | Replacement |
| --- | --- | --- | --- |
| `GameProcessTest.StandaloneNodeRestartsTheGameIfItHasTheSavedState` | Ported | A large save no longer aborts the match, so that variant has the stricter expectations of the others. | `StandaloneNodeRestartsTheGame` |
| The bytes field above the limit in `SchemaTest`'s list of mistakes, in `GameFileTest.ErrorNamesTheLine` and in tests/end_to_end/scenario_options_test.cpp | Ported | The limit rose from 63 to 4,096 bytes. | The same, with 4,097 and 5,000 bytes |
| `ServerApiTest.MisuseNamesTheArgumentAndLeavesTheMatchRunning`, `CSharpTest.CaughtExceptionIsHarmless...` | Ported | The probe's schema gained seven pages, so the first invalid type index is 10. The first has three more cases. | The same tests |
| `CreationTimeKnownIssueTest.*` | Now passing | Standbys load during a primary's slow load. | `CreationTimeTest.*`, with the same limits |
| `GameLoadTest.NewLevelIsLoadedOnOneNodeFirst` | Deleted | That order kept a crashing level from ending several nodes, which game processes now do. | `SlowLoadThatFailsEverywhereGivesThePrimarysError`, `StandbysThatLoadFasterThanThePrimaryWaitForIt` |
| `GameLoadTest.StandbysLoadConcurrentlyAfterThePrimary...` | Ported | The creation must now take one load time and 500 ms, not two and 200 ms. | `AllReplicasLoadConcurrentlyWhileAnotherMatchPlays` |
| `GameLoadTest.CreationOfANewLevelSurvivesTheLossOfEachLoadingNode` | Ported | Its second kill must hit the time when only the standbys load. That was 15 s, and is now 10.1 s. | The same test |

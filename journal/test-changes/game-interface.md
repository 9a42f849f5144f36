# Test changes: crashes, loads and the game interface

| Test | Change | Reason | Replacement |
| --- | --- | --- | --- |
| `GameProcessTest.StandaloneNodeRestartsTheGameIfItHasTheSavedState` | Ported | A large save no longer aborts the match, so that variant has the stricter expectations of the others. | `StandaloneNodeRestartsTheGame` |
| The bytes field above the limit in `SchemaTest`'s list of mistakes, in `GameFileTest.ErrorNamesTheLine` and in tests/end_to_end/scenario_options_test.cpp | Ported | The limit rose from 63 to 4,096 bytes. | The same, with 4,097 and 5,000 bytes |
| `ServerApiTest.MisuseNamesTheArgumentAndLeavesTheMatchRunning`, `CSharpTest.CaughtExceptionIsHarmless...` | Ported | The probe's schema gained seven pages, so the first invalid type index is 10. The first has three more cases. | The same tests |

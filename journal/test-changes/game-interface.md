# Test changes: crashes, loads and the game interface

| Test | Change | Reason | Replacement |
| --- | --- | --- | --- |
| `GameProcessTest.StandaloneNodeRestartsTheGameIfItHasTheSavedState` | Ported | A large save no longer aborts the match, so that variant has the stricter expectations of the others. | `StandaloneNodeRestartsTheGame` |

# A failed scenario did not show why the game had exited

**Found by** a [model-run trial of the C# binding](../csharp-user-trial.md).

**Cause.** The `DllNotFoundException` was only in the nodes' logs, which the run deletes.

**Fix.** A failed run prints the first 2 kB that the games of one node have written.

**Test.** `CSharpTest.FailedScenarioShowsWhyTheGameHasExited`.

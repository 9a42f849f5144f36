# A game that called `exit` ended every node in turn

**Found by** an independent, model-run test of the game interface.

**Symptom.** A game called `exit(1)` in one player's input, as an engine does on a fatal error. 7 of 8 nodes exited, and
no player was removed. With the call in `create_match`, one creation request ended 7 of 7 nodes.

**Cause.** Only the handlers of fatal signals sent crash notices. So the next primary applied the same input, and the
router placed the creation again.

**Fix.** On a thread that has a crash handler, `exit` and `quick_exit` become `abort`. A `thread_local` destructor detects
`exit`. An `atexit` function would run only after newer static objects had been destroyed under the other workers.

**Cost.** The game's `atexit` functions do not run then, and the exit status is that of `SIGABRT`.

**Tests.** `CrashHandlerDeathTest.RunsIfItsThreadCallsExit` and `IgnoresAnExitAfterItsDestructionOrInAForkedChild`.

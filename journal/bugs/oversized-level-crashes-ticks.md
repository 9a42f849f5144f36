# A level that reached the memory limit crashed the ticks

**Found by** an independent, model-run test of the game processes. One such request crashed the game in 5 of 5 runs, and aborted 2 of those matches.

**Cause.** The load's thread and the ticks share one `RLIMIT_DATA`, and every replica runs the load. A tick's allocation failed while the load held the
memory, or while the allocator kept it mapped afterwards.

**Fix.** The hard limit is a quarter above the soft one. Once a level load has started, a failed `operator new` on any other thread raises the soft limit
by 1 MiB and tries again. The end of the request lowers it.

**Failed attempt.** Without that lowering, repeated requests still crashed the game in 4 of 4 runs. The probable cause is that a later load took the room that
each tick had freed, until the reserve was gone.

**Limits.** `malloc`, `mmap`, a game's own `new_handler` and an engine's allocator get no reserve. A load's further threads can use it up.

**Test.** `GameResourcesTest.LevelLoadThatUsesUpTheMemoryLeavesAReserveForOtherThreads`, in the optimized build. It does not cover the lowering.

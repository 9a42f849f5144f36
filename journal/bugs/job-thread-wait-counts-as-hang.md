# On a busy worker, a tick that awaited another thread counted as a crash

**Found by** an independent, model-run test of the game processes. At 70% load, a tick that awaited 400 ms of CPU time in `std::async` exceeded the timeout
of 1 s on three primaries in turn, which aborted the match.

**Cause.** The timeout [excluded only the main thread's wait for a core](core-wait-counts-as-hang.md), and that thread was asleep.

**Fix.** In each 20 ms that [end with runnable threads](background-thread-excuses-deadlock.md), the game's own time is its CPU time divided by their number.
Summing the threads' waits would miss those that have exited. Threads with a lower priority than a late tick's do not count, so a background
thread or a level load still excuses no deadlock.

**Cost.** On a saturated core, a deadlock beside a busy thread of normal priority is ended as late as a loop is.

**Open.** Without the permission to raise priorities, a job thread from a load keeps that load's priority, and so does not count.

**Test.** `GameResourcesTest.WaitOfALateRequestIncludesThatOfAJobThread`.

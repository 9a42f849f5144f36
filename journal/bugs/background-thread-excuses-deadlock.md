# A mostly idle thread delayed the timeout of a deadlocked tick by seconds

**Found by** an independent, model-run review of [the fix for job threads](job-thread-wait-counts-as-hang.md), on real processes. No release had it.
The game had a thread that computes for 3 ms and then sleeps for 13 ms, and one player's input blocked forever.

**Cause.** If any thread was runnable at one check after the timeout, all time without CPU use since the tick became late counted as a wait for a
core, also the sleep. The delayed timeout gave further checks, each of which could extend it again.

**Fix.** Each check of a late tick takes a sample, and a runnable thread excuses only the time since the previous one. The main thread is
sampled too, because the kernel reports its wait only after that has ended.

The other player's gap in 12 matches each, with a timeout of 1 s. Compilers of a lower priority kept all cores busy, so the thread did wait for a core.

| Build | Gaps |
| --- | --- |
| 0076fc84, which ignores job threads | 1.05 to 1.10 s |
| 4297c3b7 | 1.08 to 1.13 s in seven matches, and 6.4 to 9.5 s in five |
| With the samples | 1.3 to 1.9 s in ten matches, 2.2 s and 2.9 s |

A second run with the samples, under less load, had 1.15 to 1.51 s. The two cases of the job threads still have no timeout.

**Cost.** From 40 ms on, a late tick costs its worker one file of /proc per thread of the game in every 20 ms. The real wait of a background thread
with a normal priority still delays the timeout, because the node cannot tell it from a job thread.

**Test.** `GameResourcesTest.WaitOfALateRequestExcludesTheSleepBeforeAThreadWakes`.

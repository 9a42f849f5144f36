# On a busy worker, a tick of 200 to 400 ms counted as a crash

**Found by** two independent, model-run tests, of the game processes and of the limits. Three such ticks aborted the match.

**Cause.** After 20 ms the node gives a late game a tenth of a busy core, and counted the resulting wait towards
`game.tick_timeout_ms`.

**Fix.** The timeout excludes the main thread's wait since its priority was lowered, up to ten times the timeout in all. A first
version excluded the longest wait of any thread, as the timeout of a load does. An independent, model-run test then froze a match
for over 60 s with a deadlocked tick beside a background thread at nice 19.

**Cost.** On a saturated core, an endless loop now stops its match for up to ten times the timeout. A game that sleeps is
still ended after one. The alternatives, which were not built, are to keep the normal priority or to restore it after one
timeout. Both would let a loop take half of the core from the worker's other matches for two seconds.

**Test.** `GameProcessTest.WaitForABusyCoreDoesNotCountTowardsTheTickTimeout`, on real processes, because the simulator's
games have cores of their own. `GameProcessSetTest.WaitOfALateRequestIsThatOfTheMainThread` covers the background thread.

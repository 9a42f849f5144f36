# A thin second path froze the view after a level load

**Found by** an independent, model-run test of the clients, on real processes. With paths of 20 Mbit/s and 300 kbit/s, 10 of 16 clients had no view for 6
to 18 s after 330 kB of changes.

**Cause.** The choice of the main path ignored the rates, and no exchange was allowed during a transfer. The secondary link also took a snapshot
of any size, in one burst.

**Fix.** A transfer that needs over 500 ms more restarts on a path that is four times as fast. The secondary link takes only a snapshot that it
carries in 100 ms. In the same case, the longest gap of 8 clients was then 1.3 and 1.4 s in two runs.

A join never restarts: the other path's rate is then the initial guess, and two equally thin paths were exchanged for nothing.

**Test.** `LongTransferTest.LevelLoadMovesToAMuchFasterSecondPath`.

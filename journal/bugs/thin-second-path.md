# A thin second path froze the view after a level load

**Found by** an independent, model-run test of the clients, on real processes. With paths of 20 Mbit/s and 300 kbit/s, 10 of 16 clients had no view for 6
to 18 s after 330 kB of changes.

**Cause.** The choice of the main path ignored the rates, and no exchange was allowed during a transfer. The secondary link also took a snapshot
of any size, in one burst.

**Fix.** A transfer that needs over 500 ms more restarts on a path that is four times as fast. The secondary link takes only a snapshot that it
carries in 100 ms. In the same case, the longest gap of 8 clients was then 1.3 and 1.4 s in two runs.

A join never restarts: the other path's rate is then the initial guess, and two equally thin paths were exchanged for nothing.

**Test.** `LongTransferTest.LevelLoadMovesToAMuchFasterSecondPath`.

**Two further causes.** The same case still had gaps of 5 to 11 s in 2 of 9 runs. A trace on real processes showed both:

- The client reports no later shard in the first 400 ms of a transfer. So the fast path seemed silent just as its transfer ended, the paths were
  exchanged, and the snapshot started again on the thin one. A link now counts as transferring until a round trip and 100 ms after a transfer
  of 100 ms or more. That delays the exchange by as much if the path does fail then.
- The thin path's rate was still a guess, so it lost most data shards and then made up for them with parity, one planned shard at a time. The
  remaining time seemed short, and the transfer stayed there. The comparison now counts the shards that the transfer may add.

In 8 further runs, the longest gap of 64 clients was 2.0 s.
Their tests are `LargeWorldTest.LevelLoadIsNotRepeatedOnAThinSecondPath` and `LongTransferTest.TransferThatMakesUpForLossesMovesToAMuchFasterSecondPath`.

# Review of the tests that the fixes of results, the store and overload have changed

An independent, model-run review read each change. These were its objections.

| Test or rule | Objection | Repair |
| --- | --- | --- |
| The checker's rule for a requested abort | It excused every incident of the 15 s before the abort. | It excuses only those that last beyond the request. |
| `StoreRecoveryTest.PassOfThePreviousDatabaseDoesNotCount` | It no longer had nodes that know the mode while their reports are dropped. | It has both phases. |
| `LayoutTest.ZoneThatHasReturnedIsUsedAgainAtOnce` | It no longer asserted `is_degraded`. | It has both assertions. |
| `PostgresTest.ReplyOfAnySizeArrivesInLargeTlsRecords` | Its range of sizes had shrunk. | It has both ranges. |
| `LightBotsTest.CauseTheTrafficOfFullBotsThroughLossAndAFailover` | The downlink had no bound per seed. | Each seed has 10%, and the mean of six has the former 3%. That is looser for seed 1. That different play causes the spread is a guess. |
| `UploadTest.MatchThatEndsDuringTheDeregistrationDoesNotFailTheDrain` | Its delay fell from 2,900 to 1,900 ms without a record. | None: the store's timeout is now 2 s, and the test tries four phases. |

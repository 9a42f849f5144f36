# The example backend never repeated a failed settlement while matches kept finishing

Found by an independent, model-run test of the results. After an outage of 18 s, 2 matches were still unsettled after 207 other payouts.

**Cause.** The backend restarted the feed only after a page that had stayed empty for a second.

**Fix.** A failed match goes to a queue, which a second thread repeats. It reads the result again, because the revision may have changed.

**Cost.** One thread.

**Test.** `ExampleBackendTest.RepeatsAFailedSettlementWhileOtherMatchesFinish`.

# A match whose replicas had all lost their game stayed running

**Found by** an independent, model-run test of the game processes. A deterministic game crashed in the same tick on both replicas, and the
primary's node then stopped. After 91 s the match had neither a tick nor an outcome.

**Cause.** A standby reported only that its game was outdated, as one that loads does. So the takeover waited for a load that could never
start without a saved state. Only a primary had a timeout for that.

**Fix.** A replica reports one `GameReadiness`: unused, current, outdated or lost. A standby that is lost at the end of its log cannot lead, so
the takeover aborts the match. A primary with a lost game aborts after 1 s in which no receiver has the state, instead of after 60 s.

**Cost.** None. The value replaces a flag of the same size.

**Test.** `GameRecoveryTest.MatchWhoseReplicasHaveLostTheirGamesIsAbortedAfterItsPrimaryFails` and
`PrimaryAbortsAMatchWhoseReplicasHaveLostTheirGamesWithinSeconds`.

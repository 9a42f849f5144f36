# A long failure timeout blocked creations

**Found by** an independent, model-run test on real processes.

**How it showed.** With `failure_timeout_ms = 10000`, a match whose level loads for 2.5 s was never created.

**Cause.** Heartbeats and the queries of witnesses came every quarter of the failure timeout, but several timeouts are fixed at 1 or 2 s.

**Fix.** Both intervals are at most 250 ms, instead of scaling each timeout. The 10 s until an abort are at least two failure timeouts.

**Cost.** Up to four messages per second to each idle peer, with a failure timeout above 1 s.

**Test.** `LongestFailureTimeoutAllowsASlowLoadAndAFailover`.

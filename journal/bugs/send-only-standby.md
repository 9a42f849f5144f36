# A takeover waited for a standby that could only send

**Found by** independent, model-run tests of replication and of the clients, on real processes.

**How it showed.** The primary crashed while a standby received nothing. With `failure_tolerance = 2`, play stopped for seconds, and otherwise
the match was never aborted. Nor was it after a double loss, if the last standby paused for 50 ms every few seconds.

**Cause.** The other standby's own queries counted as signs of life. And each pause restarted the 10 s of observed silence.

**Fix.** Silence starts at the first unanswered query, and only a reply ends it. A pause is subtracted from the observed time.

**Cost.** None known.

**Tests.** `StandbyThatOnlySendsDoesNotBlockTheTakeover`, `StandbyThatOnlySendsDoesNotBlockTheAbort`,
`ShortPausesOfTheLastStandbyDoNotPreventTheAbort`.

# An abort during a failover returned tick 0, and its result never became complete

**Found by** an independent, model-run test of the core, on real processes.

**How it showed.** The backend aborted a match within 100 ms of its primary's crash. The response had `tick` 0 after a command at tick 304, and the result
kept `may_lack_events` although every copy was uploaded.

**Cause.** Only a primary wrote `complete_position` into an aborted record. The response fell back to the tick of the last reconfiguration.

**Fix.** A standby that has sealed all standbys writes the end of their longest log, beyond which nothing can have been released. The result's
`saved_tick` stops there, so it does not depend on whether the old primary uploads first. Any other standby's abort has its replicated tick as `min_tick`.

**Cost.** None measured. Such a result can be complete without the old primary's last ticks, which no client has seen.

**Test.** `AbortDuringAFailoverReturnsTheLastTickAndHasACompleteResult`.

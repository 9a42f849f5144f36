# A client took its primary's catch-up for a drift of its clock

**Found by** a model-run test of limits, which stalled all nodes for 1.8 s under a match that needed 78% of its worker.

**Symptom.** For about 7 s after the primary had caught up, a client on a clean link got 20 to 30 views per second, and interpolated none.

**Cause.** `ClockRateEstimator` compared arrival times with the ticks' scheduled times, so a backlog that changed for 5 s looked like a drift of
up to 15%. The client reports its arrival times on the corrected clock, and the server took the wrong correction for a growing queue.

**Fix.** A snapshot that leaves 8 ms or more after its tick's time states that delay, and the estimator uses the send time. A punctual snapshot is as large as before.

**Rejected, not built.** Ignoring late snapshots would never measure the rate behind a distant standby, which makes every snapshot late.

**Tests.** `PrimaryCatchUpTest.ClientGetsTheFullRateAfterThePrimaryHasCaughtUp`, `ServerClockTest.ShrinkingSendDelayIsNoDrift`.

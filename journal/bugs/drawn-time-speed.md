# The drawn time left its speed limits

**Found by** an independent, model-run test of the clients.

**How it showed.** After the round trip changed between 40 and 200 ms, up to 14 of 2,800 frames advanced at 85.5 or 110.3% of real
time. The manual promises 90 to 105%.

**Cause.** The limits applied to the estimate of the server's clock, which itself runs up to 5% fast or slow while it is corrected.

**Fix.** The interpolator also gets the local time, and changes its delay only by what that correction leaves of the limits.

**Tests.** `InterpolatorTest.AFastClockEstimateCountsTowardsTheSpeedLimit` and `ASlowClockEstimateCountsTowardsTheSpeedLimit`.

# A client whose clock ran 7% fast did not interpolate for its first 10 s

**Found by** a model-run hosting test that scaled one client's monotonic clock.

**Cause.** The rate was the median of 21 slopes that started as zeros, so the first correction came after 6 s. By then the estimate of the server's
clock was about 250 ms ahead of the views, and it slewed back at 5%.

**Fix.** The median is of the slopes so far, from five on, and the least drift that counts is larger while there are few. When the rate falls by 3% or more,
`ServerClock` discards its samples and steps back. No view exists for the skipped time, so nothing jumps on the screen.

**A regression.** With so few slopes, the varying delay of a thin link could pass for a drift. A drift must now also exceed three standard errors.

**Test.** `ClientTest.ClientWithAFastClockInterpolatesAfterFourSeconds`.

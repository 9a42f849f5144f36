# A client whose clock ran 2.5% fast stopped interpolating

**Found by** a model-run hosting test that scaled one client's monotonic clock.

**Cause.** Three parts assumed that both clocks run at the same rate, within about 1%.

| Part | Effect of a fast clock |
| --- | --- |
| `ServerClock` follows the earliest arrival of the last 2 s. | The estimate was 50 ms ahead of the views. |
| `InputLane` can lengthen its period only slightly. | The client sent too many inputs. |
| The server's `LinkEstimator` compares the client's arrival times with its send times. | It took the drift for a growing queue, and skipped snapshots. |

**Fix.** `ClockRateEstimator` measures the rate, and all three use the corrected time. The link report carries it too.

**Wrong guess.** With only the first two corrected, the interpolation delay stayed at its limit (a render age of 121 ms,
simulated). The interpolator's window of old samples seemed the cause. It was the server's skipped snapshots.

**Why the round trip is checked.** A queue that grows steadily also looks like drift. Correcting the link reports for it
would hide the queue from the server, which would let it grow further. Drift does not change the round trip, which the
server measures on its own clock.

**Rejected, not built.** The server could detect drift from the falling delay of the uplink. That would change its base delay
on every link whose two directions have their minima at different times.

**Tests.** `LargeDriftTest`, `ServerClockTest.GrowingDelayIsDriftOnlyIfTheRoundTripIsConstant`.

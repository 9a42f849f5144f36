# A large frame kept a throttled primary for seconds

**Found by** an independent, model-run review of [the fix for repeated takeovers](large-frame-takeover-loop.md), on real processes. No release had it.

**Symptom.** Only the primary's link was throttled, to 4 or 8 Mbit/s, and one tick had 1.5 MB of events. Play stopped for 3.2 s, which was when the test ended the
throttling. Before that fix, a standby had taken over after 0.45 s.

**Cause.** A transfer at 250 KB/s counted as progress for any size of frame, although a successor's link may be faster.

**Fix.** The frame must also arrive fast enough to be complete within 1.2 s. Within a second of the record's `min_tick`, only the 250 KB/s apply. That is where a successor
repeats the tick, so equally slow links cause one takeover and no series.

Longest gaps on real processes, one run each on a loaded machine. The last four figures before the fix are from the earlier entry.

| Links | Before | After |
| --- | --- | --- |
| The primary has 4 Mbit/s. | 3.24 s | 0.58 s |
| The primary has 8 Mbit/s. | 3.18 s | 0.70 s |
| The primary has 14 or 24 Mbit/s. | Not run | 0.85 and 1.28 s |
| All have 200 Mbit/s and a queue of 2 ms. | 0.81 s | 0.85 s |
| All have 100 Mbit/s and 5 ms. | 0.49 s | 1.36 s |
| All have 50 Mbit/s and 20 ms. | 0.85 s | 0.90 s |
| All have 30 Mbit/s and 5 ms. | 2.07 s | 2.30 s |

**Cost.** If all links are slow, a large frame can cause one needless takeover, as it did in the last three rows.

**What remains.** A large frame within a second after any change of the members can still keep a throttled primary for 4 s per MB.

**Tests.** `LargeFrameTest.ThrottledPrimaryIsReplacedIfTheTransferWouldTakeSeconds` fails without the fix. `SuccessorThatRepeatsTheFrameMayTakeSeconds` and
`TransferOfUnderASecondCausesNoTakeoverLateInATerm` pin the two exceptions.

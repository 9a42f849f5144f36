# One large tick caused an endless series of takeovers

**Found by** an independent, model-run test with real processes.

**Symptom.** One tick had 4,000 events of 512 bytes, and the links between machines had 50 to 200 Mbit/s. The primary changed up to 56 times in 20 s, no further
tick was saved, and the clients timed out.

**Cause.** Only a replicated tick counted as progress. The frame needed more than 300 ms, so the standbys took over and dropped it. The next primary ran the
same tick, and was replaced in the same way.

**Fix.** The new bytes of an unusually large frame count as progress, at 250 KB per second. Meanwhile a standby also ignores its primary's request for a takeover.
A frame is unusually large from 64 KiB and four times the mean size, so a link that is too slow for the usual frames still causes a takeover.

Real processes, one run of 24 s with two such ticks for each figure. At the first three settings, the finder's clients had timed out in six of six runs.

| Link, queue | Longest gap with a minimum of 1 MB/s | With 250 KB/s |
| --- | --- | --- |
| 200 Mbit/s, 2 ms | 0.61 s | 0.81 s |
| 100 Mbit/s, 5 ms | 0.73 s | 0.49 s |
| 50 Mbit/s, 20 ms | 0.80 s | 0.85 s |
| 30 Mbit/s, 5 ms | 9.93 s | 2.07 s |

At 30 Mbit/s the two copies alone need 1.1 s.

**Cost.** If only the primary's link is throttled, to just above that rate, such a frame delayed the takeover by up to 4 s per MB.
[That regression is fixed](large-frame-keeps-throttled-primary.md).

**What remains.** The frame is still sent without pacing, and the clients' probes during the gap often cause one handover. If the frame arrives below that rate from every
machine, the takeovers still repeat.

**Tests.** `LargeFrameTest`.

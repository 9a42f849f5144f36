# A large frame made an only standby with a slow link take over

**Found by** an independent, model-run review of [the time limit for a large frame](large-frame-keeps-throttled-primary.md), on real processes. No release had it.

**Symptom.** A match had one standby, whose machine's link was throttled, and a tick in every 6 s had 1.5 MB of events. That standby took over, and play stopped for 3 to 5 s.

**Cause.** A standby cannot tell whose link is slow. The time limit made it take over before the primary could replace it.

**Fix.** The time limit applies only with two standbys. With one, the primary's attempt to replace it resolves both cases.

Longest gaps on real processes and a loaded machine, one run each unless stated:

| Standbys | Slow link | Before | After |
| --- | --- | --- | --- |
| 1 | The standby's, 8 Mbit/s | 2.97 to 2.99 s (three runs) | 0.96 s |
| 1 | The standby's, 4 Mbit/s | 4.99 s | 0.98 s |
| 1 | The primary's, 4 Mbit/s | 0.51 s | 1.34 s |
| 2 | One standby's, 4 Mbit/s | Not run | 0.08 s |
| 2 | The primary's, 4 Mbit/s | Not run | 0.49 s |

**Rejected.** Without any time limit, a throttled primary with two standbys again stopped play for 3.2 s.

**Cost.** The third row. If no machine can take a new standby, such a frame can keep a throttled primary for up to 4 s per MB (not measured).

**Tests.** `LargeFrameTest.OnlyStandbyWithASlowLinkDoesNotTakeOver` fails without the fix. [Three tests changed](../test-changes/last-fixes.md#changes-of-this-review).

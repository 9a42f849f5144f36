# A costly match was handed to healthy workers

**Found by** an independent, model-run test of the core. One match's ticks came to take 18 ms at 60 ticks per second. It moved
to a worker with other matches, which then got 11 to 15 snapshots per second, while its former worker stayed idle. In one run
it moved every 10 s.

**Causes.**

1. The fix for a slow CPU let any worker take an overloaded sender's match on trial. 0.3.0 did not have this bug.
2. An offer prices a match by its worker's mean cost. A costly match beside light ones looked cheap enough to move.
3. A worker without primaries kept the cost of its last one, and declined every offer.

**Fixes.**

1. A sender's only match is tried only by a worker whose primaries have no players.
2. A match whose steps take over half of its worker's time, and over twice another match's, stays. The others leave.
3. An expired cost does not count against the offer of an overloaded sender.

**Tests.** `CostlyMatchTest`. Three of its four tests fail without the fixes, and the fourth keeps the fix for a slow CPU.

**Left open.** A slow CPU and a costly match look the same if the worker has one match. That match now stays if the workers of
both standbys have players, as in 0.3.0 (`SlowCpuKnownIssueTest`). Comparing the two workers' costs of a standby tick was
considered and not built: a throttled CPU need not lengthen such short ticks.

The change of timing made `takeover_after_handover.toml` pass its 100 seeds, though it failed 1 of 300. It now has 15% loss
and fails 12 of 500, and its expected-to-fail test tries up to 500 seeds.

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
2. A match whose steps take over half of its worker's time, and over twice another match's, is priced by its own step
   time, and moves last.
3. An expired cost does not count against the offer of an overloaded sender.

**Tests.** `CostlyMatchTest`. Four of its five tests fail without the fixes, and the fifth keeps the fix for a slow CPU. The real case
held in three of three runs.

**A failed attempt.** At first such a match was never offered. A later independent test kept two matches of 63% on one worker
that way, beside two idle workers: the cheap match was an empty lobby, which never moves.

**Left open.** A slow CPU and a costly match look the same if the worker has one match. That match now stays if the workers of
both standbys have players, as in 0.3.0 (`SlowCpuKnownIssueTest`). Comparing the two workers' costs of a standby tick was
considered and not built: a throttled CPU need not lengthen such short ticks.

The change of timing made `takeover_after_handover.toml` pass its 100 seeds, though it failed 1 of 300. It now has 15% loss
and fails 12 of 500, and its expected-to-fail test tries up to 500 seeds.

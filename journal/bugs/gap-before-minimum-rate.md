# A gap in the snapshots was forgotten when the rate limit fell to 20

**Found by** the sweep's check of the snapshot rate, in seeds 309040 and 331290.

**How it showed.** A client that had just joined under a downlink cap got 17 or 18 snapshots in the second in which its worker became full.

**Cause.** The cap suppressed snapshots for 170 to 230 ms, which the surplus of the preceding second allowed. The worker's rate limit then
fell to 20. `SendPolicy` discarded the surplus by replacing its window with 20 evenly spaced snapshots. That erased the gap too, so it was
never compensated.

**Fix.** Up to each age, the new window has at most one snapshot more than the old one.

**Cost.** The compensating snapshots ignore the cap, as all that the minimum rate requires do.

**Test.** `SnapshotPacingTest.GapBeforeTheRateLimitFallsToTheMinimumIsCompensated` counts 17 snapshots without the fix, and needs 19.
Of seeds 1 to 60 of `open-faults/sweep_9082363.toml`, 49 failed before and 2 fail now. Nothing was run on real processes for this case.

**What remains.** The cause in those 2 seeds was not determined. `OverloadKnownIssueTest.FullClusterKeepsTheMinimumRateAfterAFault`
now searches up to 100 seeds for it instead of 20.

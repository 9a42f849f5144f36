# A slow restore returned the match to its former primary

**Found by** an independent, model-run review of [the fix for a hanging restore](hanging-restore-keeps-match.md). On real processes, with a restore of
1.5 s and a load of 3 s, a drain changed the primary ten times in 15 s and did not end.

**Cause.** After 1 s of its restore, the successor handed over to any standby with a current game. The former primary has one until its next
instance has loaded, so it got the match back, and handed it over again.

**Fix.** The primary asks only a standby with an unused instance to restore, and only that restore can start the handover.

**Cost.** If a successor hangs and no standby has an unused instance, play waits until one has loaded.

**Test.** `GameRecoveryTest.SlowRestoreDoesNotReturnTheMatchToADrainingNode`.

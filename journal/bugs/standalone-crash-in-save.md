# One crash in save aborted a standalone match

**Found by** an independent, model-run test of the game processes. The game was deterministic, and saved 64 KiB.

**Cause.** From 8 KiB on, the saved bytes came in a request of their own after the tick's commit. A crash in it left no saved state of the last tick.

**Fix.** A match without a standby asks for them in the tick's request, so a crash in `save` interrupts the tick like any other.

**Cost.** One more copy of the saved bytes, and one round trip less, in such a tick.

**Test.** `GameRecoveryTest.StandaloneMatchSurvivesOneCrashInSave`.

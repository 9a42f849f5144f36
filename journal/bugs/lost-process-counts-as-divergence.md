# One crash made a match with a large save slow for good

**Found by** an independent, model-run test of the game processes. With a save of 32 MiB, the kill of a standby's game took the
match from 59 views per second to 15, and raised the divergence alert.

**Cause.** A standby without its process asks for the full state, which the primary took for a divergence. It then requested a state frame in
every tick. The game saved its state each time, and the frame became an input frame again because of the size.

**Fix.** The request carries the standby's `GameReadiness`, and a lost game sets no `has_diverged` and logs no `standby_diverged`. No state
frame is requested while the last save is above the limit.

**Cost.** A game that keeps crashing on its standbys gets a full state for each crash, instead of state frames after the first.

**Test.** `GameRecoveryTest.CrashOfAStandbyDoesNotMakeALargeGameSaveInEveryTick` and
`StandbyThatLosesItsProcessHasNotDivergedAndReturnsToInputFrames`.

# A large save made the other matches of its workers fail over

**Found by** an independent, model-run test of the game processes. Beside a deterministic match that saved 96 MiB, three other matches changed
their primary 43 times in 20 s, without any fault.

**Cause.** Once a second, each replica's worker copied the saved bytes twice and hashed them. It copied them four times for a restore, and
also for the start and for each checkpoint. That exceeded the failure timeout.

**Fix.** Above 1 MiB, which only input frames allow:

- The game's process computes the tick's state hash, and returns it with the size instead of the bytes. The hash itself is unchanged, so stored
  journals still replay.
- The worker holds the bytes as a shared, immutable buffer, and only until the next tick. Background threads copy it from and to the
  process's memory, and free it.

With that, a save of mostly zeros caused no failover. One of 96 MiB of random bytes still caused one, at the start, where the worker copied the
compressed checkpoint twice for the journal. It now moves that buffer to the journal's thread.

**Cost.** The worker no longer verifies such a hash against its own copy, so a wrong one shows as a divergence of the standbys.

**Still open.** `LogTrimmer` compresses its checkpoint on the worker's thread, because that record must precede the next frame. A game that
saves over 1 MiB and keeps diverging has no standby that can take over. That needs state frames, and so work in every tick that grows with the save.
Neither was attempted.

**Test.** `LargeSaveProtocolTest.TickOutputsLackTheSavedBytesButGiveTheSameFrames`. `GameRecoveryTest.NewStandbysOfAGameWithALargeSaveCanTakeOver`,
`GameProcessSetTest.SharedBufferHoldsTheMessagesAndOutlivesTheProcess` and `JournalThreadTest.LargeRecordIsJoinedAndKeepsItsPosition` cover the
new paths.

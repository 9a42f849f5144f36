# One suspected player could abort a match

**Found by** an independent, model-run review of [the fix that introduced suspects](crash-on-other-thread.md). On real processes, one player's call
exceeded the memory limit. Before that fix, each case cost one crash and that player.

| Effect, in 3 of 3 matches | Cause | Fix |
| --- | --- | --- |
| A join aborted a match that others were joining. | The suspicion named a seat, and each attempt got another. | It names the player. |
| A command aborted a deterministic match with one standby and a save of 2 MB. | The confirming crash used up the last game. | The first crash is conclusive if the primary's game is lost and fewer than two standbys are ready. |
| Under many backend commands, an input caused four crashes, and a harmless command failed. | The confirming crash counted as a second one, for which the tick's request is blamed. | The crash that it replaces does not count. |

**Cost.** In a match of the second kind, a crash on another thread can again remove an innocent player (`LastGameKnownIssueTest`).

**Tests.** `JoinThatCrashesAgainInAnotherSeatIsRefused`, `SuspectIsEvictedAtOnceIfASecondCrashWouldLoseTheLastGame` and
`InputThatCrashesAgainIsNotBlamedOnACommandOfItsTick`.

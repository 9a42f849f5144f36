# An instance was put to use before it had the match's level

**Found by** two independent, model-run tests, of the game processes and of the clients' histories. They showed three effects.

| Effect | Cause | Fix |
| --- | --- | --- |
| A standby that joined during a level load was reported as crashed and diverged. | The primary waits only for listed standbys, so the learner waited for its load inside the tick of the switch. | Before that frame, it waits with the timeout of a load, and reports an outdated game. |
| After a change to state frames, a failover waited 4.4 s. | Each standby replaced its running instance by one that had only the first level. | `SpareGame` loads the current and the requested level first. It does the same for the reserve instance. |
| With one standby, a failover after an early handover waited 3.4 s. | The reserve instance began to load only when the first was in use. | It loads beside a first load that takes over 250 ms. |

**Cost.** Only the first load's result says whether the game is deterministic. So a slow creation with one standby now runs two loads at once
on the primary's node, and a deterministic game needs only one of them.

**Test.** In `GameRecoveryTest`: `StandbyThatJoinsDuringALevelLoadNeitherTimesOutNorDiverges`, `FailoverAfterAChangeToStateFramesWaitsForNoLevel`
and `NewMatchWithOneStandbyHasItsReserveInstanceFromTheStart`. The scenario of `ReserveInstanceTest`, a hang in a new match, now holds too.

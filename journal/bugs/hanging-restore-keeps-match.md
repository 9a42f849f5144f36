# A successor that hung in set_level or restore stopped play for 60 s

**Found by** an independent, model-run test of the game processes. The other standby was healthy throughout.

**Cause.** Both calls run within the restore request, which has the timeout of a load, and the primary's stall notices prevent a takeover.

**Fix.** After `game.tick_timeout_ms`, the notices name one ready standby, which restores its game too. The primary hands over if that standby
finishes first. On real processes, play then resumed after 1.2 s.

A plain handover after the timeout was not built. It would add the timeout to each failover of a game whose restore is always slow, and would need
a rule against passing the match on forever.

**Cost.** After a restore of over 1 s, the standby whose instance was used loads another, and cannot take over meanwhile. If both restores hang,
play still stops for 60 s.

**Test.** `GameRecoveryTest.SuccessorThatHangsInSetLevelPassesTheMatchOn`. `RestoreThatIsSlowOnEveryNodeCausesNoHandover` guards the other case.

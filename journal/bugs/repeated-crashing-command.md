# The node repeated a crashing command until the match was aborted

**Found by** an independent, model-run test of the game processes. One request with a `command_id` crashed three primaries.

**Cause.** The forwarding node repeats such a request after any change of the primary. A primary that restores its own game
ran the kept frame again, with its commands. An end request did the same.

**Fix.** The game publishes the request that it handles, as it does a player. After a crash, the primary fails that
command with `internal`, and returns the tick's other requests to its queue. The record carries a hash of the request, and
every primary refuses an equal one while the crash counts, so the backend's own repeats are harmless too. A crash outside
the handlers counts against the tick's last request, which gets `unavailable`.

The first version returned all other requests to the queue. An independent, model-run test showed that the node then repeated a kick
whose `handle_leave` crashes, or a command that breaks a later input, until the abort. Now only the backend repeats a kick or a
command without an id. After one crash each request has a tick of its own, and is blamed before any player.

**Cost.** For 10 s after a crash, a match applies one request per tick instead of eight. A harmless request in the tick of an unrelated crash can be refused for 10 s.

**Tests.** `CrashingPlayersTest.BackendCommandCrashesTheGameOnceHoweverOftenItIsRepeated`,
`EndRequestThatCrashesTheGameAbortsNoMatch`, `KickThatCrashesTheGameAbortsNoMatchIfItIsRepeated`,
`CommandThatCrashesALaterInputCostsOnePlayerIfItIsRepeated`, `CommandThatCrashesTheStepIsFoundAmongOthers`.

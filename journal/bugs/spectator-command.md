# Spectators could not send commands

**Found by** an independent, model-run test of the clients, which compared the library with the manual.

**Symptom.** `submit_command` returned `kFailedPrecondition` for a spectator.

**Cause.** The client and the session refused everything in a spectator's input lane, although the simulation supports
its commands.

**Fix.** Both refuse only inputs. It costs nothing.

**Test.** `ConnectionTest.SpectatorCommandIsAppliedOnceAcrossAFailover`.

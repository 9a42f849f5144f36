# `systemctl stop` crashed the games on .NET

**Found by** an independent, model-run test of operators' reports, and by a model-run review.

**Cause.** systemd sends SIGTERM to every process of a unit. Games inherit `SIG_IGN`, but .NET installs its own handler and
exits, which counted as the crash of the player whose input was running.

**Fix.** `KillMode=mixed` in the unit, so that only the node gets the signal.

**Test.** `DeploymentTest.UnitSignalsOnlyTheNode`. It reads the unit; systemd itself was not run.

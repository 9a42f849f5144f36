# A crash on another thread removed an innocent player

**Found by** an independent, model-run test of the game processes. A crash in `load_level` removed 7 players of 12 matches.

**Cause.** The node blamed the executing player for whatever had ended the process.

**Fix.** Before the fork server reaps a game, it reads the flags of its main thread in `/proc/PID/stat`. The kernel sets `PF_DUMPCORE` only on
the thread that got the fatal signal, and `PF_SIGNALED` on each thread that another one's exit has ended. So the cause is known without a
signal handler, in every language. If it was another thread, the record names the seat only as a suspect. The same holds for `SIGKILL`, for a failed
allocation, and for a timeout of which that player has used less than half. A game may run an input on a job thread, so a second such crash
in that seat's call removes the player, and replaces the first in the count.

Considered, but not built:

- A second crash for every removal. A hang would stop play for 2 s, and a match with one standby and a large save would lose both games.
- A signal handler. .NET, Mono and crash reporters have their own.

**Cost.** A player whose input crashes a job thread, or exhausts the memory, causes two failovers. So does any faulty input if the ticks do not
run on the main thread, or the process is not dumpable.

A [later fix](suspect-aborts-match.md) keeps those two crashes from aborting a match. On a kernel without
these flags, every crash still removes the executing player. The simulator's injected kill still counts as conclusive.

**Tests.** `CrashAttributionTest`, `OtherThreadCrashTest`.

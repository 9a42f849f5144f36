# SIGHUP and SIGTERM killed a node whose program had a thread

**Found by** an independent, model-run test of the runtime.

**Symptom.** A game's `main` started one thread, such as a crash reporter's, before it called the command line. A reload
then killed every node without a log line, and SIGTERM ended a node without a drain.

**Cause.** The node blocked these signals and read them from a signalfd. A signal mask belongs to one thread and those
that it starts later. The kernel chose the earlier thread, where the default action applied.

**Fix.** `SignalReceiver` installs handlers, which set a bit and notify an eventfd from whichever thread runs them. It
blocks nothing, so a process that a level load starts no longer inherits blocked signals. In a forked child, the handler
restores the default action. Otherwise a SIGTERM to that child would drain the node.

**Cost.** A signal can end a `sleep` or `poll` on one of the game's threads early, with `EINTR`. Linux prefers the main
thread, so this is rare.

**Tests.** `NodeThreadsTest.ProgramWithItsOwnThreadReloadsAndDrains` and `SignalReceiverDeathTest`.

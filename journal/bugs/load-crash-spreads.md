# One match crashed node after node

A model-run review of the replication found this, and independent, model-run tests repeated it on real processes.

**How it showed.** A level began to crash `create_match` while its match ran, and one drain then ended five of eight nodes.
A game that crashed in `restore` ended seven. A creation with settings that had loaded before ended three at once. No alert
fired for a crash in a load.

**Cause.** A spare that crashed told its primary nothing, so the primary placed the next one. Known settings loaded on
all three replicas together. Only the crashing process counted the crash, and it exited before the next scrape.

**Fix.** For the 300 ms in which the crashing process still runs, the replica answers every message with a
`LoadCrashNotice`. The primary logs it and counts it in a `CrashBudget`, whose count travels with the frames. After two
crashes the match gets no further spare, and it is aborted once it has no standby. A creation always loads on the primary
first, and a crash there is reported to two other nodes.

A process that the kernel kills sends nothing. So a spare that falls silent before its game is ready is a suspect, and three
suspects stop the search too. Counting silence as a crash was rejected, because a partition or a throttled primary would
then cost a healthy match its standbys for good. A suspect is dropped when its process answers, when another spare has
started, or after five minutes.

An independent, model-run test of the first version found three ways in which it aborted a match needlessly. Two are fixed:
a successful load now resets the count, and a crash in the load of a primary's reserve instance is only a failover.

**What remains.** The third is that three unrelated kills of loading spares look exactly like a load that exhausts memory.
Such a match gets no spare, where 0.3.0 gave it one (`SpareKnownIssueTest`). The limit stays, because without it one match
can end every node.

The crash of a primary's reserve load is not counted, so a match with one standby can cost three nodes.

The bound is per match, so many matches of one broken level can still end many nodes, and so can a backend
that repeats a crashing creation. By the code, a creation whose first load is killed without a signal handler, as for its
memory use, is also placed again until its request times out.

A player's input that crashes a primary whose notice is lost still costs a second node. Its successor cannot tell that
silence from a machine failure, so it has nobody to blame. Sending the inputs ahead of the tick does not help unless the
primary waits for the answer, which adds a round trip to every tick and still leaves a window. Only a separate process for
the game would close it.

**Cost.** Every creation takes two load times, where known settings took one. A burst on nodes that have not measured the
game yet takes four, where it took two or three. That outlasted the 3 minutes of a request if a load took over 45 s, so a
request now waits 5 minutes (`GameLoadTest.BurstOfTheLongestLoadsSucceeds`).
One byte in each `StreamMessage`.

**Tests.** `GameCrashTest`, and the first two of `SpareTest`.
`FailoverKnownIssueTest.CrashOfACutOffPrimaryCostsOneNode` shows what remains.

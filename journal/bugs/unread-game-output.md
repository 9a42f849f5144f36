# An unread standard output evicted players and aborted the match

**Found by** an independent, model-run test of operators' reports. A log collector stalled for 20 s.

**Cause.** Games wrote to the node's own blocking descriptors. A full pipe blocked the game in a player's input, which
counted as that player's crash.

**Fix.** The games write to two pipes. For each, one thread of the node moves the data into a queue of 1 MiB and drops the
excess, and another writes the queue to the node's stream. That stream is shared with other processes, so it cannot be made
non-blocking, and the fork server may have no thread.
The first version wrote chunks of 64 KiB, and an independent, model-run test found the node's log records inside a game's lines. Each
write is now atomic, and ends with a line.

**Cost.** Four threads per node. A game's output is never a terminal, so the fork server sets C's `stdout` to line buffering.

**Test.** `GameProcessSetTest.GameThatPrintsAnswersWhileNobodyReadsTheOutput`, `OutputRelayTest`.

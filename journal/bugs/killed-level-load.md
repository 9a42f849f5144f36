# A level load that got its process killed ended every node

**Found by** an independent, model-run test of the HTTP API.

**Symptom.** `create_match` raised `SIGKILL` after 2 s, as the OOM killer would. One request ended 7 of 7 nodes in 36 s.

**Cause.** The router took each timeout for a machine failure, and placed the match again. Each new load extended its deadline.

**Fix.** After two workers have given no outcome, the router probes them. If both are silent, it returns `internal`. It cannot
stop at the first, because a creation must survive the loss of one machine.

**Cost.** A creation also fails if two machines in turn fail during its load.

**Tests.** `GameCrashTest.CreationWhoseLoadsAreKilledCostsTwoNodes`, and `KilledLoadKnownIssueTest` for the second node.

# A custom relevance rule cost the same at any snapshot rate

**Found by** an independent, model-run test of the system's limits.

**How it showed.** Three workers refused after 21 matches whose rule takes 100 us for each of 16 players, where 0.4.0 admitted 34.

**Cause.** The game's process ran the rule in every tick, and the worker counted it as a cost of the tick.

**Fix.** Under a rate limit, the worker decides before a tick whether it can have snapshots, and the rule runs only then and in the last tick.
The game's process reports the rule's time, which counts as a cost of snapshots.

**Cost.** Under a rate limit, a client's first snapshot can wait for the next slot. The protocol of game processes has two more fields.

**Test.** `BusyClusterTest.CustomRelevanceRuleRunsOnlyAtTheSnapshotRate`. The simulator has no clock in a game's process, so only a run on real
processes shows that the time is counted.

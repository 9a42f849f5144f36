# After an unannounced restore, a chosen id was `not_found` or started a second match

**Found by** a model-run review of the changed tests, and repeated on real processes by an independent, model-run test of the store.

**How it showed.** An unacknowledged result gave 404, and a repeated creation replaced its match, while all holders ran.

**Cause.** Only an operator could tell the store that it had lost commits.

**Fix.** Each heartbeat, each list, and each lookup whose row is missing or may be outdated checks that the store still has the node's last confirmed heartbeat.
A lost heartbeat or row starts recovery mode, and the nodes end it. See [the design](../store-recovery.md).

**Cost.** One more query for each of those requests. After a loss, new chosen ids and lists are unavailable
until the nodes have reconciled, and for up to ten minutes if a node is down. The deletion of single rows still shows only at
the next report.

**Tests.** `UnannouncedRestoreNeitherDeniesNorReusesAnId`, `MissingRowStartsTheModeAfterARestartOfAllNodes`,
`AutomaticModeWaitsForEveryListedNode`, `ListRightAfterAnUnannouncedRestoreOmitsNoMatch`.

# The list omitted confirmed matches, and showed outdated phases in recovery mode

**Found by** a model-run check of the control plane, and repeated on real processes by an independent, model-run test of the store.

**How it showed.** After a store outage, 2 of 9 lists omitted all three matches that were 3 s old. In recovery mode, an ended match was `running`.

**Cause.** The list read only the store, which learns of a generated id from the nodes' retried reports.

**Fix.** Before a first page, the node asks all nodes for their unreported matches, and reports them itself. In recovery mode, lists get `unavailable`.

**Cost.** Up to 32 nodes, each first page calls every node, and waits 200 ms for one that is down. A larger cluster does so once
per node and store failure. It can still omit a match that is milliseconds old, or whose voters alone lack the store.

**Tests.** `ListAfterAnOutageHasEveryConfirmedMatch`, `AutomaticModeWaitsForEveryListedNode`, `ListRightAfterAnUnannouncedRestoreOmitsNoMatch`.

# A node that had started during the store's outage denied lost results

**Found by** an independent, model-run test of the core, on real processes.

**How it showed.** The store returned with older data. A node that had restarted meanwhile reached it first, answered `not_found` for an unread result, and created a second match with a taken id.

**Cause.** A lookup detects a loss by the node's last confirmed heartbeat, and this node had none from before the outage.

**Fix.** A node whose first requests to the store fail asks its peers for their last heartbeats. Its lookups check the newest of those, until the store has it or is in recovery mode.
Keeping its own heartbeat on disk was not built: that needs a write for each heartbeat, and does not help a new node.

**Cost.** Five calls for each failed attempt until a peer answers, and one list request. If every node that ran through the loss fails before it reaches the store, this
node answers as in recovery mode until it restarts or an operator runs `store recover`.

**What remains.** A node that starts after the store's return, and before any other node has reached it, sees no failure and asks nobody.

**Test.** `NodeThatStartedDuringTheOutageDeniesNoLostResult`.

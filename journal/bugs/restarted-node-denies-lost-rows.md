# A node that had started during the store's outage denied lost results

**Found by** an independent, model-run test of the core, on real processes.

**How it showed.** The store returned with older data. A node that had restarted meanwhile reached it first, answered `not_found` for an unread result, and created a second match with a taken id.

**Cause.** A lookup detects a loss by the node's last confirmed heartbeat, and this node had none from before the outage.

**Fix.** A node whose first requests to the store fail asks its peers for their last heartbeats. Its lookups check the newest of those, and so does its first heartbeat, which starts recovery mode if the store lacks it.
Keeping its own heartbeat on disk was not built: that needs a write for each heartbeat, and does not help a new node.

**Cost.** Five calls for each failed attempt until a peer answers.

**A first version** checked the peer's heartbeat with a list request, and started no mode. An independent, model-run review showed on real processes what followed if that
peer failed: this node refused chosen ids and lists, by the code for 24 hours, while `store status` showed no mode and new nodes trusted the store.

**What remains.** A node that starts after the store's return, and before any other node has reached it, sees no failure and asks nobody.

**Tests.** `NodeThatStartedDuringTheOutageDeniesNoLostResult`, `PeersHeartbeatStartsTheModeIfNoOtherNodeHasRunThroughTheLoss`.

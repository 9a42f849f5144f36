# A node stayed deregistered after a reload of the right keys

**Found by** an independent, model-run test of the operator's tools. After the runbook's repair of a key mismatch, the node was ready, but
`store status` and `doctor` omitted it, and recovery mode did not end.

**Cause.** A mismatch deregisters the node. The store ignored every later heartbeat of that run, so that a delayed one cannot undo a stop.

**Fix.** A heartbeat carries the store's time of the previous one. If that is after the deregistration, it was sent afterwards, and registers the node again.
The node is therefore listed one heartbeat interval after the reload.

**Tests.** `KeyMonitorTest.NodeIsRegisteredInTheStoreAgainAfterItsKeysAreReloaded` and `StoreConformanceTest.HeartbeatFromBeforeADeregistrationDoesNotUndoIt`.
The earlier test read only the peers' lists, which get the node's own announcement.

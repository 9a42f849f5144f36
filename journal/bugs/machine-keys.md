# A node that moved to another machine left its keys in etcd

**Found by** an independent, model-run test of large fleets.

**Symptom.** Each time a node crashed and started with another `machine`, its keys under `machines/` stayed forever.

**Cause.** The new process overwrote the key under `workers/`, which was the only reference to them.

**Fix.** A worker deletes the previous machine's key before it replaces the record.

**Cost.** Two more requests to etcd at such a start. Keys that 0.3.0 has already left behind stay.

**Test.** `FleetPlacementTest.NodeThatMovesToAnotherMachineDeletesItsPreviousKey`.

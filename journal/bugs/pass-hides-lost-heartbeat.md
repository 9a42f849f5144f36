# A periodic pass hid a restore from its node

**Found by** one of four model-run repeats of a real-process case, in which recovery mode is started and ended in the restored database before the nodes use it.
That run gave 404 for a result and started a second match. Its logs were not kept, so the cause was inferred from the code.

**Cause.** A lost heartbeat does not count if its node has reconciled since. Outside recovery mode, a node's periodic pass also recorded that, although the previous
database had confirmed its reports. If it reached the restored store before the node's next heartbeat, the node never noticed the loss.

**Fix.** Outside the mode, a pass counts only after a heartbeat since the start of the last mode. That heartbeat has checked for a loss.

**Cost.** `store status` can list a returning node as reconciled one pass later.

**Test.** `MemoryStoreTest.PassAfterTheEndOfRecoveryModeHidesNoLostHeartbeat`.

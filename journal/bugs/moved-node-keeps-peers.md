# A node that was moved to another cluster kept its former peers

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After the manual's step, the deletion of `store-id-ID`, the node was unready for about 70 s. If both clusters had the same keys, it placed matches on the former one.

**Cause.** It still loaded `nodes.list`.

**Fix.** A node that starts without `store-id-ID` removes that file.

**Cost.** None is known. A node that has never reached a store has no list from it.

**Test.** `WrongStoreTest.NodeThatIsMovedToTheOtherStoreForgetsItsPeers`. On real processes, the node then joined with either kind of keys (one run each).

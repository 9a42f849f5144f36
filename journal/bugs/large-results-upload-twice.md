# A backlog of large results was uploaded slowly, and stored 1.7 times

**Found by** an independent, model-run test of the operator's tools, on real processes.

**Symptom.** After a store outage, three nodes uploaded 500 results of 410 kB at 31 per second with the store 20 ms away, and at 6 with 100 ms.

**Cause.** The standbys' delay had passed, so all replicas sent the same results. A copy that did not fit in the rest of its batch continued at the end of the queue.
The store counts only finished copies, so it accepted the other replicas' pages meanwhile.

**Fix.** A node sends the copies of its primaries first, a copy that was cut by its batch continues at once, and a batch grows to 896 KiB instead of 512.

| Real processes, on three cores of an overloaded 32-core VM | Results per second at 20 ms | At 100 ms | Copies in the store |
| --- | --- | --- | --- |
| Before | 30 to 31 (4 runs) | 6.2 (2 runs) | 1.64 to 1.72 |
| The new order alone | 68 (1 run) | 13 (1 run) | 1.00 to 1.03 |
| With the larger batches | 87 and 98 | 21 (1 run) | 1.00 |

**Cost.** A standby's copy waits for its node's other uploads, also if its primary is gone. Each batch scans the node's queue once.

**Remaining.** A standby still sends the first batch of a queued copy that has become unnecessary, and the store discards it. If the primary is gone, both standbys
can upload the same result.

**Test.** `DistantStoreTest.NodesShareABacklogOfLargeResults`.

# After a restore of etcd, a node reported its own address as a duplicate name

**Found by** the sweep (seed 328055).

**How it showed.** A node that had restarted since the backup logged `duplicate_node_name` with its own address.

**Cause.** The backup held the registration of the node's previous process. A registered worker took any other value under its
key for another node's.

**Fix.** A record with the worker's own address is replaced without a report, as it already was at a start. A node whose address
has changed since the backup still reports its former one.

**Test.** `PlacementTest.RestoredRecordOfAnEarlierRunIsNoDuplicateName`, in the simulator.

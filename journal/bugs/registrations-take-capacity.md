# Creations that waited for the store blocked those with generated ids

**Found by** an independent, model-run test of the core.

**How it showed.** On a full store, 120 creations with chosen ids got 503 and kept about 90 replicas. Creations with generated ids then got `resource_exhausted`.
On workers that had led no match, six such creations sufficed, also in a plain outage.

**Cause.** A registration is repeated until the store answers, and nothing bounded their number. They also counted as the two primaries of a worker
whose cost model is not calibrated, although they run no tick.

**Fix.** While a worker has a registration that is over 2.5 s old, it starts no further creation with a chosen id. Such a registration does not count for the calibration.
Cancelling it was rejected: a commit that has timed out can still take the id, and the backend's repeat would then find a match without replicas.

**Cost.** The creations of the first 2.5 s still keep their replicas, and start when the store returns. In the test above, the replicas rose from 9 to 38.

**Test.** `StaleWriteTest.UnregisteredCreationsLeaveRoomForGeneratedIds`. On real processes, all three cases then created every generated id (one run each).

# A zone that is cut off unlisted the healthy copies of results

**Found by** an independent, model-run check of request histories.

**Symptom.** One of three zones lost its links to the others, but still reached etcd. After about 10 s, 14 to 43 of every 100 reads
of results got 503 outside that zone, although the asked node reached two complete copies. No result was lost. 0.3.0 has the bug too.

**Cause.** The zone's holder found the other holders silent, sent its copy to a machine in its zone, and then removed the silent ones
from the record. Reads try only listed copies. Each side kept listing itself again and removing the other.

**Fix.** A silent holder has the veto that already protects running matches and registrations. It is unlisted only if it leaves its
key under `suspicions/` for 7.5 s. All copies of a worker share one suspicion per holder, so the load on etcd does not grow with the
number of results.

**Cost.** A stopped node's copies stay listed that much longer, and a read that tries one first waits for a timeout.

**Tests.** `SilentHolderTest`. `StaleCopyTest.HolderDoesNotUnlistMoreCompleteCopies` waited for a copy to be unlisted and listed again
before each read. It now asserts that the copy is listed, and keeps its other assertions.

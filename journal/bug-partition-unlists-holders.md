# A zone that is cut off unlists the healthy copies of results (open)

**Found by** an independent, model-run check of request histories.

**Symptom.** One of three zones lost its links to the others, but still reached etcd. After about 10 s, 14 to 43 of every 100 reads
of results got 503 outside that zone, although the asked node reached two complete copies. No result was lost. 0.3.0 has the bug too.

**Cause.** The zone's holder found the other holders silent, sent its copy to a machine in its zone, and then removed the silent ones
from the record. Reads try only listed copies. Each side kept listing itself again and removing the other.

**Possible fix.** A silent holder could get the veto that already protects running matches and registrations: it would be unlisted only
if it left its key under `suspicions/` for 7.5 s. All copies of a worker must share one suspicion per holder, or the load on etcd grows
with the number of results. This was not completed.

**Test.** `SilentHolderKnownIssueTest` is expected to fail.

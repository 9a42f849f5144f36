# A timer aborted a match that had finished

**Found by** the sweep, in two of 40,000 seeds, and by an independent, model-run test on real processes.

**How it showed.** A match had run and saved its last tick, and was aborted 10 s later: "the voters could not fsync the match's records".

**Cause.** `ended` needs each earlier record to have a voter with a later record on disk (rule O2). Restored voters had already removed the
case of those seeds, in which the voters are back within 10 s. The timer still turned any longer outage or stalled disk into an abort.

**Fix.** The timer is gone, and the end waits for the link. If those disks never return, the backend can abort the match.

**Rejected.** An fsync before the last of two voters decides alone. It stops a match whose one remaining disk is full, and leaves the same
window for three voters. New voters that do not count until their record is linked: the match then stops in the middle and is aborted.

**Cost.** Such a match stays `running` without ticks, and keeps its replicas, until a disk returns or the backend aborts it.

**Test.** `UnlinkedEndTest`.

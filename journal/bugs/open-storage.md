# Open: the quota is exceeded

**Found by** an independent, model-run test of the storage.

**Quota.** A journal reached twice its quota of 16 MiB under kills and pauses. The simulator reaches 1.7 times a quota of 1 MiB
without a fault: a trim writes a match's events again before the old segments go. Whether the faults add another cause is unknown.

**Failed attempt.** Trimming and deleting from half of the quota lowered the test's peak only from 1,780,290 to 1,682,778 bytes.

**Why no threshold works.** A reader uses the copied events only once the checkpoint after them is durable, so the old log must
stay complete until then, and the peak is at least twice the events. An earlier deletion would leave saved events on one disk
less after a power loss. Without a trim the frames grow without bound, and refusing writes would stop all events of the node.
A fix needs a log format that refers to events outside the segments, which was not built. No data is lost by this bug.

**Partial fix.** A trim now starts when the open logs take seven eighths of the quota, and not when the quota is already exceeded.
The quota then holds while the events fit in the last eighth, which is 2 GiB by default. In the new test the peak falls from 1,095,992 bytes
to just below the quota of 1,048,576. A match that is trimmed loses its early
ticks up to an eighth sooner. A reserve of one half would cover more events, but halve the time for which a match can be replayed.

**A reserve as large as the events** was tried in a prototype, which passed `EventLog::get_total_bytes` to the writer through a global variable. These are simulated
runs of 300 s with the test's set-up, a quota of 1,048,576 bytes, and the trims of all three replicas.

| Events, as a part of the quota | Peak, bytes | Trims | Peak with the reserve | Trims with the reserve |
| --- | --- | --- | --- | --- |
| 2/8 | 1,106,795 | 6 | 1,048,445 | 81 |
| 3/8 | 1,225,233 | 6 | 1,048,446 | 84 |
| 4/8 | 1,390,696 | 12 | 1,177,815 | 84 |
| 6/8, as in the test | 1,740,824 | 75 | 1,741,105 | 81 |

It was not kept. It changes nothing for the test, and below half of the quota it trims continually to save at most 17%, so a match can be replayed for only
10 s. The events' size in memory is over twice that in the journal, so an exact count would trim less often, but could not help from half of the quota on.

**Tests.** `StorageQuotaTest`, and `StorageKnownIssueTest`, expected to fail.

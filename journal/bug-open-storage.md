# Open: the quota is exceeded

**Found by** an independent, model-run test of the storage. No fix was attempted.

**Quota.** A journal reached twice its quota of 16 MiB under kills and pauses. The simulator reaches 1.7 times a quota of 1 MiB
without a fault: a trim writes a match's events again before the old segments go. An earlier trim would help only while
the events take less than half of the quota. Whether the faults add another cause is unknown.

**Tests.** `StorageKnownIssueTest`, expected to fail.

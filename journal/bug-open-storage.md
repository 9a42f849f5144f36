# Open: the quota is exceeded, and `missing_nodes` names running nodes

**Found by** independent, model-run tests of the storage and the upgrade. No fix was attempted for either.

**Quota.** A journal reached twice its quota of 16 MiB under kills and pauses. The simulator reaches 1.7 times a quota of 1 MiB
without a fault: a trim writes a match's events again before the old segments go. An earlier trim would help only while
the events take less than half of the quota. Whether the faults add another cause is unknown.

**`missing_nodes`.** A restored record lists a standby that has since left the match and deleted its copy. Only a holder
reports to the record, so that node stays missing. A fix needs a call by which a node confirms that it has neither a replica
nor a copy, and that its recovery is complete.

**Tests.** `StorageKnownIssueTest`, expected to fail.

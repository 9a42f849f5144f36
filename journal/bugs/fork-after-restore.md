# A replaced primary resumed its match after a restore of etcd

**Found by** the sweep's check of histories, in seed 10410.

**How it showed.** A primary was cut off, its standbys took over and ended the match, and etcd was restored. The primary
returned, replaced its standbys and played on. The journals had two histories, and the result lacked delivered events.

**Cause.** The restored record had the revision that the primary knew, so its compare-and-swap succeeded. The workers of its
standbys knew better, but only answered that those replicas were gone.

**Fix.** A worker remembers the last record of its 512 most recently closed replicas. It sends that record to whoever
addresses such a replica, or offers a seed for its match, with an older revision. A primary that finds a spare after failed
searches probes its silent standbys at once. A restarted node [finishes the outdated record](outdated-record.md) instead.

**What remains.** The primary resumes if it replaces its standbys before any node that knows of the takeover has answered
it or changed the record (`DeposedPrimaryKnownIssueTest`). If those nodes are down, the primary, its spare and etcd are in
the same state as after the loss of both standbys without a takeover, which a match must survive.

**Cost.** Less than 1 MB per worker.

**Tests.** `RestoredRecordTest` and `ResultFaultsTest.DeposedPrimaryDoesNotResumeAfterARestore`, whose scenario failed on 7 of
200 seeds, and now on none.

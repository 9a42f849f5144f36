# A match waits for etcd although its primary is back

**Found by** the sweep (seeds 168, 1722 and 2513), once it drew long outages of etcd amid the other faults.

**How it shows.** The primary is cut off or paused for about a second, and etcd stops 0.1 s after that fault began. The
primary returns, but no tick is released until etcd is back, 8 to 12 s later. Nothing is lost.

**Cause, from the traces.** The standbys have begun a takeover, and have sealed themselves against the primary's term.
Only a write of the record starts a new term.

**Still open.** No fix was tried. A standby that unsealed itself would have to know that no proposal of its candidate can
still commit, and during the outage nobody can learn that.

**Test.** `StoreOutageKnownIssueTest.PlayResumesIfThePrimaryReturnsDuringAStoreOutage` is expected to fail.

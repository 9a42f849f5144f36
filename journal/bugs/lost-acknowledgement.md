# A restore of etcd undid acknowledgements

**Found by** an independent, model-run test of the operator's tools, and by the sweep's check of results.

**How it showed.** A match that was acknowledged after the backup returned as `aborted`, and its result was `unavailable` for
good. If a holder was down at the acknowledgement and etcd then lost the record, that holder offered the result again.

**Cause.** Only etcd knew of an acknowledgement. A holder deleted its copy and kept nothing.

**Fix.** A holder appends the acknowledged record to a log before it deletes its copy. A node compares that log with etcd
when it restarts, and when it notices a loss. It writes the record back over an unacknowledged one of the same incarnation.
For a missing record it writes a ledger entry, which cannot displace a later match with the same id.

**What remains.** The result is offered until a node with that log has made its comparison, and for as long as all such nodes
are down. A holder that was down cannot tell this from a result that nobody has read, and must not withhold that. The log
covers a day, is skipped on a full disk, and omits matches without an incarnation.

**Cost.** A new file format. One fsync and one match record on disk per deleted copy, outside the journal's quota. One read
of etcd per 50 entries at each restart, and three more requests for each entry whose record is missing.

**Tests.** `LostAcknowledgementTest` and `AcknowledgementLogTest`.

# A deposed primary reported the abort of an ended match

**Found by** the sweep's check of clients, in seed 328055.

**How it showed.** A primary was cut off from its peers, its successor ended the match, and etcd was restored. Clients that
reached the deposed primary got `match_aborted`, and the result was `ended`.

**Cause.** A replica that finds its record at an earlier revision stops, and sent `match_aborted` at once. The restore had
removed the only evidence of the takeover that this replica could reach.

**Fix.** A replica whose replication lags by more than three failure timeouts may have been replaced. It now reads the record
once a second for 5 s, the time in which the holders of an end notice the restore. If the record becomes `ended`, it closes its
sessions without a notice, and refuses joins with `match_ended`. Otherwise it sends `match_aborted`.

**Rejected.** Sending the abort as soon as the record says `aborted`: the deposed primary's own copy can cause that write.

**Cost.** The players of a match that is stalled when its record is lost learn of the abort 5 s later, or time out first. Each
such replica sends up to five reads to etcd, and can keep a draining node for 5 s longer.

**What remains.** If no holder of the end corrects the record within those 5 s, the clients still get `match_aborted`
(`AbortVerifierKnownIssueTest`). While those nodes are down, the primary and etcd are in the same state as after the loss of both
standbys without a takeover, which is an abort. Any node also refuses a join with `match_aborted` while the record says so.

**Tests.** `AbortVerifierTest`.

# A pruned unresolved match stayed unresolved after a restore

**Found by** an independent, model-run test of the operator's tools. It repeated on real processes.

**How it showed.** An unresolved match is acknowledged and pruned while its nodes are down. The nodes return, and then a backup from
before the prune is restored. The match is offered again, and stays `unresolved` although all nodes are up.

**Cause.** A node deleted its voter when the store said that the match was pruned, and kept its unconfirmed file. After the restore the
files add to the result, which clears the acknowledgement, but no voter was left for an outcome.

**Fix.** A node that keeps the file keeps the voter too, and only stops answering searches for the id with it. The voters then abort the match as usual.
That abort has an end time after the prune watermark, and would create the row again, as it already did if all the nodes returned at once. So the store now dates an
abort by outcome recovery by the match's creation, as it dates a match without an outcome.

A node that was running during the prune kept its file without logging `archive_error`. Each node now logs it once in each run.

**Rejected.** A tombstone in the store is lost by the same restore. One on the node, which would repeat the acknowledgement, is unsafe: the store also answers
"pruned" for an old row that it has lost, so the tombstone could release an unread result after the restore of a better backup.

**Cost.** One voter entry for each kept file. While another voter stays down, the node probes the match about every 30 s. A match that was created before the watermark, has no row, and is
aborted by outcome recovery is now always refused. Its files stay on the nodes.

**What remains.** A witness has no file. It forgets the match once a later prune moves the watermark past its return. If another voter is still down then, the match gets no
outcome, like one with a lost disk.

**Tests.** `PrunedVotersTest`, and `PrunedWitnessKnownIssueTest`, which is expected to fail. A scripted case on real processes broke before the fix, and holds with it.

# A pruned unresolved match stays unresolved after a restore (open)

**Found by** an independent, model-run test of the operator's tools. It repeated on real processes.

**How it showed.** An unresolved match is acknowledged and pruned while its nodes are down. The nodes return, and then a backup from
before the prune is restored. The match is offered again, and stays `unresolved` although all nodes are up.

**Cause.** A node deletes its voter when the store says that the match is pruned, and keeps its unconfirmed file. After the restore the
files add to the result, which clears the acknowledgement, but no voter is left for an outcome. The backend can give the match up again.

**No fix was built.** Voters that stayed would abort the match with an end time after the prune watermark, and so create its row again
without any restore.

**Test.** `PrunedVotersKnownIssueTest`.

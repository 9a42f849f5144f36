# A match stayed `running` after its clients were told of the abort

**Found by** [the sweep](../sweep-0.4.md), in seeds 204437 and 214037.

**How it showed.** After a restore of etcd under running nodes, the API reported an aborted match as `running` for 20 s.

**Cause.** A replica that sees its record's revision go back stops without a write. The record scan then aborts the match,
but first waits for each silent member that the backup lists.

**Fix.** A holder whose replica has finished in this process probes the record's other members. If none hosts a replica and one
is silent, it writes the abort. A standby's holder leaves that to a primary that answers, which may have the saved end.

**A failed attempt** let the primary's holder write at once. The abort got the very revision that the standbys knew from before
the restore, so their takeover replaced it, and the match ran again. The write now follows a probe's timeout of 500 ms.

**Limit.** If those holders restart first, or the primary's node has restarted, the abort still waits for the record scan.

**Tests.** `RestoredRecordTest.*WritesItsAbort*` and `RestoredRecordScenarioTest` fail without the fix. Both seeds pass.
The case was not run on real processes.

# Holders left a record from a backup as it was

**Found by** the sweep's check of results, in variants of seed 14312, and by a model-run review of the fix.

**How it showed.** etcd was restored to a record from before a takeover. Players had been told `match_ended`, and the result
was `aborted`, with no missing node. Until that abort, the replaced primary could also change the record and play on.

**Cause.** A holder whose copy had a later term than the record waited for the record scan to abort the match, or probed the
record's members before it wrote the end. A read of an aborted result waited only for those members. The written end also
kept them, so a replaced primary that read it would have taken its own frames for saved.

**Fix.** A frame of a later term proves that the record is outdated, so its holder finishes the record at once. An end lists
only that holder. A read waits 3 s for further copies if the record was lost, or if it lists a copy of a later term.

**Cost.** The result of a match that is aborted because of a lost record is readable 3 s after the abort.

**What remains.** If every node that knows of the end is down for longer, the result is `aborted` with `may_lack_events`
until one returns. If their disks are destroyed too, nothing tells the last frame from that of a replaced primary
(`LostRecordKnownIssueTest.EndOutlivesTheLossOfItsRecord`).

**Tests.** `RestoredRecordTest.*HolderOfALaterTerm*` and `ResultFaultsTest.MatchThatEndsDuringARestoreIsNotReportedAsAborted`,
whose scenario failed on 11 of 200 seeds, and now on none of 400.

# A restore offered an acknowledged result again if its holders had restarted

**Found by** a model-run review of [the previous fix](acknowledgement-unknown-to-holders.md).

**How it showed.** A result was acknowledged, its holders restarted, and the store was restored from an earlier backup. The result was offered again.

**Cause.** The holders kept the acknowledgement only in memory.

**Fix.** A holder creates an empty file and syncs the directory before it answers the acknowledging node, or when a receipt shows the acknowledgement.
It reads the file at its start, and deletes it with the result's other files.

**Cost.** One inode and one fsync for each holder and result. The response to an acknowledgement waits for the first holder's fsync, but at most 200 ms.

**What remains.** Compare a run with the acknowledgement to one without it. After the restore they differ only on the nodes that were told. While those
are down or silent, all others must act the same in both runs, and in the second they must offer the result. Telling more nodes only changes which must be down.

Later fixes [withhold the result until its holders have reported](empty-result-after-restore.md), and
[cover a result with `may_lack_events`](incomplete-acknowledgement-lost-in-restore.md).

**Tests.** `AcknowledgementSurvivesARestoreAndAPowerLossRightAfterItsResponse`, `HolderThatMissedTheAcknowledgementKeepsItAfterItsNextReport`.

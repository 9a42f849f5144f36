# A restore right after an acknowledgement offered the result again

**Found by** a model-run review of [the first fix](acknowledgement-lost-in-restore.md).

**Symptom.** A result that was acknowledged seconds or minutes before a restore came back, although all its holders ran.

**Cause.** A holder learned of the acknowledgement only from its next report, and reports of retained results become rare.

**Fix.** After the store's commit, the acknowledging node calls the holders, and responds once one of them knows. The store still owns the fact.

**Cost.** One round trip between nodes for each acknowledgement, or 200 ms if no holder answers.

**What remains.** The result is offered again until a holder has reconciled, and for good if all were unreachable or have restarted. An fsync on the holders [now covers the
restart](acknowledgement-lost-in-restart.md). Nothing covers holders that were down, short of refusing the acknowledgement: the restored store and their disks are those of a run without it.

**Test.** `AcknowledgementSurvivesARestoreRightAfterItsResponse`.

# A standalone node that restarted on a full disk could not complete an acknowledgement

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The node served a result, but every acknowledgement gave 503 "is not deleted yet". The archive file stayed, so the
runbook's way to free space did not work.

**Cause.** A standalone node deletes a copy only once the match's log is durably closed, because the next run would recover an
open one. After a restart, every deletion waited for the record that closes all logs of earlier runs, even if the match's
log had been closed long before. That record needs free space.

**Fix.** The recovery reports the matches whose logs were open, and only their deletions wait for the record. Acknowledging the
other results frees the space for it.

**Tests.** `StandaloneTest.AcknowledgementDeletesTheFileAfterARestartOnAFullDisk` fails without the fix. A clustered node has no
such wait, because etcd keeps the acknowledgement: `FullDiskAcknowledgementTest` passes with and without the fix.

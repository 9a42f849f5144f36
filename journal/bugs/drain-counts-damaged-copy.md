# A drain counted damaged archive files as copies

**Found by** an independent, model-run test of the storage.

**Symptom.** With a corrupt page in the two other copies of a result, the node with the intact copy drained and exited
with status 0. The events were then on no running node. A node whose only copy was corrupt also exited with 0.

**Cause.** A holder described its copy from the file's header and trailer. Only its audit, up to an hour later, read the
pages. A node with a corrupt copy relied on the same description, and so did not rebuild from its log. If the rebuild
failed, it stopped tracking the copy, and if it kept only the later events, the drain ignored the orphaned earlier ones.

**Fix.** The new call `VerifyCopyRequest` makes a holder read its whole file. An evacuation and a rebuild count only
verified copies, and any other holder gets a transfer, which replaces the damaged file. A copy that cannot be rebuilt
stays tracked, and is tried again at intervals of up to 5 minutes. It counts as remaining, and so does a partial copy
beside an orphaned file of its match.

**Cost.** Each other holder reads its file once per drain. A node of 0.3.0 does not answer the call, so it costs a timeout
of 5 s and a transfer.

**Tests.** `DrainVerificationTest`.

# A corrupt only copy was denied, and a full disk hid intact results

**Found by** an independent, model-run test of the storage.

**Symptom.** One flipped byte made a result 503, or 404 without its record. A node that restarted on a full disk served no result.

**Cause.** Only another holder could replace a copy. No copy was listed before every open log had been archived.

**Fix.** If no other holder answers, the node rebuilds the copy from its log, or else makes a partial copy of the header
and the last intact pages. It does not rebuild every corrupt copy, because the scan blocks the archive thread. While the
recovery fails, the node lists the copies without an open log. Listing the others would let the recovery bring an acknowledged result back.

**Open.** Without a header and a log, nothing identifies the match, so no record can be restored.

**Tests.** `CorruptOnlyCopyTest`, and `DamagedCopyTest.NodeThatRestartsOnAFullDiskServesItsArchiveFiles`.

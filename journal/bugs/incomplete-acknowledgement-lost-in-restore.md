# A restore lost the acknowledgement of an incomplete result

**Found by** a model-run review of [the acknowledgement files](acknowledgement-lost-in-restart.md).

**How it showed.** Every result with `may_lack_events` that was acknowledged after the backup was offered again, although all its holders ran.

**Cause.** Such an acknowledgement covers only the version that was read, so the holders did not record it.

**Fix.** A holder records the hash of each acknowledged version in the name of an empty file, and reports the hashes. The store sets the acknowledgement
when its merged copies have one of them, unless the backend has read another version last. A later upload with new events clears it as before.

**Cost.** The acknowledgement of an incomplete result waits for a holder's fsync too, for at most 200 ms. The hash has the 32 bits that a `result_revision` has.

**What remains.** An unresolved match that was given up has no final record, and its acknowledgement is not recorded. Its holders are down then.

**Tests.** `RestoredIncompleteResultTest` and `RestoredAcknowledgementTest`.

# The rebuild of a corrupt file offered an acknowledged result again

**Found by** an independent, model-run test of the operator's tools, in two cases.

**Symptom.** A standalone node served an acknowledged result after its next restart, if the file's header had been corrupt
at the acknowledgement. A cluster served one after the upgrade, if 0.3.0 had left a `*.corrupt` file without its trailer.

**Cause.** The rebuild took a missing record for a lost one. The standalone node had confirmed the acknowledgement although
the corrupt file remained. The file of 0.3.0 had neither an incarnation nor a creation time, so nothing showed the expiry.

**Fix.** A standalone node rebuilds such a file at once, deletes the copy, and confirms the acknowledgement only when no
rebuild is possible. A cluster does not rebuild a file without record, incarnation and creation time. It keeps the file,
and logs `archive_error`.

**Tests.** `StandaloneTest.AcknowledgedResultIsNotRebuiltFromAFileWithACorruptHeader` and
`OlderReleaseCopyTest.FileWithoutItsCreationTimeDoesNotRestoreAnExpiredRecord`.

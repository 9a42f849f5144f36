# A corrupt archive file outlived its acknowledgement

**Found by** an independent, model-run test of leads from a code review.

**Symptom.** A `.corrupt` file with the match's events stayed on disk for ever.

**Cause.** The node stopped tracking a copy when it renamed it.

**Fix.** `DamagedCopyCollector` polls the record of each corrupt or unreadable file, and deletes the file on the same
proof as an intact copy. It keeps a file with a damaged header or without a record.

**Cost.** One read of etcd every 5 s per damaged file, and at most five per second and worker.

**Test.** `DamagedCopyTest.CorruptFileIsKeptUntilTheAcknowledgement`.

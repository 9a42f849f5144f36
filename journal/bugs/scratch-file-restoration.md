# A lost scratch file made saved events 404, and kept a log open for ever

**Found by** an independent, model-run test of the storage, and one of the operator's tools.

**Symptom.** Reads during the restoration of a moved journal directory made all later reads of older events fail with
404. If the scratch file and the log were both damaged, the node never wrote its archive file, and deleted no further
segment.

**Cause.** The spool gave up for good after three attempts, and passed on the file's `kNotFound`. The archive file's
write was repeated without a limit.

**Fix.** The attempts back off exponentially and never stop. The error is `kDataLoss` if the journal lacks the events
too, and otherwise `kUnavailable`. After three writes that fail with `kDataLoss`, the copy starts after the last lost
page and is merged with another holder's. The intact events before it go to orphaned files.

**Cost.** Those orphaned files stay until an operator deletes them.

**Test.** `DamagedCopyTest.ScratchFileIsRestoredAfterManyFailedAttempts` and
`LogIsClosedAlthoughItAndItsScratchFileAreDamaged`.

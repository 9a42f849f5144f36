# Three gaps in the repetition of lost acknowledgements

**Found by** an independent, model-run test of [that fix](lost-acknowledgement.md), with a real etcd. No file was deleted.

| How it showed after a restore | Cause | Fix | Test |
| --- | --- | --- | --- |
| 4 to 9 of 80 acknowledged results stayed offered. | A returning holder read the ledger, another node added the entry, and the holder then restored the record. | A write that restores a record or a claim guards the ledger bucket that it read. | `AcknowledgementRaceTest`, which pauses the holder after 0 to 49 ms. The race was open from 18 to 23 ms. |
| Up to 3 of 60 stayed offered. | The logged revision was taken as proof of the logged record, but a restored etcd reuses revisions. | The claim must be absent too. | `UnacknowledgedRecordAtTheLoggedRevisionIsReplaced` |
| With a retention of 60 s, old results were `unavailable`. | Entries past the retention were skipped. | They are skipped only if the match has no claim. | `ExpiredAcknowledgementTest` |

**Cost.** The comparison at a node's start takes one request for 50 logged acknowledgements instead of 100.

**Left open.** The id of such an old record may have been used again. That case is [fixed in part](old-backup-orphans-later-match.md).

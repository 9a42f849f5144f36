# A row that was deleted by hand freed its match's id

**Found by** an independent, model-run test of the store.

**Symptom.** After a `DELETE` of one row, a creation started a second match with its id. That was possible for 4 s if the match ran, and for minutes
if it had finished.

**Cause.** The heartbeats were intact, so only a holder's next report showed the loss.

**Fix.** A trigger on `tickwire_matches` starts automatic recovery mode in the deleting transaction, unless the rows are below the prune watermark or
only reserve an id. `store init` adds it to an existing store.

| Other option | Why not |
| --- | --- |
| Search the nodes before each creation | 1,000 calls per creation, and a wait for each node that is down |
| Search only the id's preferred witnesses | They forget a match when it has finished. |
| Take a search key without a row as evidence | It needs no trigger, but a thorough operator deletes those keys too. |

**What remains.** A rollback runs no trigger. One that is shorter than a heartbeat interval leaves a store that is valid as of an earlier time, so only the
search of all nodes could tell. It takes a failover that loses commits, which docs/store.md excludes.

**Tests.** `DeletedRowFreesNeitherARunningNorAFinishedMatchsId`, `PostgresTest.DeletionOfAMatchStartsRecoveryModeAgain`.

# A request that raced a manual deletion missed recovery mode

**Found by** an independent, model-run test of the store.

**Symptom.** A read of events gave `data_loss` instead of `unavailable` while an operator deleted the match's row. A test of the same race showed that the store
also let a creation take the match's id, and denied the match to a read without a heartbeat.

**Cause.** A transaction read the mode first, and the rows later. A manual `DELETE` takes no lock of an id, so it could commit in between.

**Fix.** The mode is read again after the rows, in the same round trip, and after a missing page. `store init` now also restores the trigger for `TRUNCATE`
if only that one is missing.

**Tests.** `PostgresTest.RequestThatRacesADeletionAnswersAsInRecoveryMode`, `PostgresTest.DeletionOfAMatchStartsRecoveryModeAgain`.

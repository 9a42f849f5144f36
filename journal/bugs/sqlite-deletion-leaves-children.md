# A deletion with a SQLite tool kept recovery mode on

**Found by** an independent, model-run test of the store.

**Symptom.** After a running match's row was deleted from a standalone node's store, all lists and all creations with a chosen id gave `unavailable`.

**Cause.** SQLite's tools ignore foreign keys by default, so the match's rows in other tables stayed. Each report of the match then violated a primary key,
and the node never reconciled.

**Fix.** A trigger deletes those rows. Upserts would have let a later match with the same id inherit the uploads.

**Test.** `SqliteStoreTest.MatchesThatWereDeletedWithoutForeignKeysCanBeReportedAgain`.

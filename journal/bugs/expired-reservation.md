# A match whose etcd record expired during the upgrade stayed `running`

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** The import exited with 0. The match was listed as `running` permanently, and every request for it gave 503.

**Cause.** The import took its ids from the last dump, and never revisited the rows that `--ids-only` had reserved.

**Fix.** After an import of directories, `migrate` lists the reserved rows that it has not completed. It deletes those whose
record has expired, since the dump no longer has their phase, and names the others with exit status 1.

**Cost.** One list of the unfinished matches per import. Releases before 0.4.0 keep no list of expired incarnations, so any of
their reservations that the dump lacks counts as expired.

**Tests.** `ReservationIsDeletedIfItsRecordHasExpiredAndReportedIfItIsUnknown`.

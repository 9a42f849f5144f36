# An aborted match showed a lower term than before (no bug)

**Found by** an independent, model-run test of the core, with overlapping power losses.

A failover does not wait for the voters' disks. If all voters lose power before their fsync, outcome recovery aborts the record of the
earlier term. No promise covers `term`, and the result takes the copy with the highest position whatever the record's term is.

**Test.** `OutcomeRecoveryTest.AbortAtARecordBeforeTheLastFailoverKeepsTheSavedEvents`.

# A deletion that was committed seconds later still freed its match's id

**Found by** an independent, model-run test of [the deletion trigger](deleted-row-frees-id.md).

**Symptom.** An operator ran `BEGIN` and `DELETE`, and `COMMIT` 12 s later. Two seconds after that, an unacknowledged result gave `not_found`, and a
creation started a second match with its id.

**Cause.** The trigger takes the mode's start time at the `DELETE`. Until the commit, the nodes' ordinary passes stored later times, so they all counted
as reconciled, and the first node to see the mode ended it.

**Fix.** In recovery mode, only the time that a pass in that mode stores counts. The same test found that `store init` failed if the trigger was missing
but its function existed; it now replaces the function.

**Tests.** `PostgresTest.PassBeforeTheCommitOfADeletionReconcilesNoNode`, `PostgresTest.DeletionOfAMatchStartsRecoveryModeAgain`.

# `doctor` counted an asynchronous standby

**Found by** an independent, model-run test of the operator's tools: it printed `ok` for two standbys, and the loss of one stopped the
store.

**Cause.** It counted all rows of `pg_stat_replication`, and assumed that a commit needs one standby.

**Fix.** It counts the standbys that `synchronous_standby_names` names, and compares them with the number that this setting requires.
`sync_state` would be simpler, but is null for a user without `pg_read_all_stats`.

**Cost.** One more round trip in `doctor`.

**Test.** `StoreDiagnosticsTest.ReplicationCheckCountsOnlyStandbysThatCanConfirmACommit`.

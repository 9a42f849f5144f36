# A commit without a standby was confirmed

**Found by** an independent, model-run test of the results, and by a model-run review.

**How it showed.** The only standby was dead, and `synchronous_standby_names` was cleared while six requests waited. Five got 200.

**Cause.** PostgreSQL then releases the waiting commits without a warning, and the node read the setting only at `BEGIN`.

**Fix.** The node reads it again after `COMMIT`, in the same round trip. The server signals its sessions before the process that releases the
commits, so the session has the new value by then.

**Cost.** One short statement in each request.

**Test.** `PostgresTest.CommitThatAClearedSettingReleasesIsNotConfirmed`.

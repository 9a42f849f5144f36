# The upgrade test failed one day after its fixture was written

**Found by** CI, on a commit whose full run had passed two hours earlier.

**How it showed.** `UpgradeTest.NodesServeTheResultsAndEventsThatTheReleaseStored` missed the acknowledged match of 0.2.0 in
`match list`. The case of 0.3.0 would have failed eight hours later.

**Cause.** The test ran fixtures with fixed timestamps against the real wall clock. An acknowledged record expires after
`etcd.record_retention_s`, one day, so the nodes were right to delete it.

**Fix.** The test sets the nodes' wall clocks to one hour after the fixture was written. Its assertions are unchanged. A longer
retention would only have moved the failure, because the setting's maximum is a year.

**Test.** `UnacknowledgedResultsOutliveTheRecordRetention` runs the same fixtures at an age of 30 days. The acknowledged record
expires, and the other results stay readable.

**Elsewhere.** All tests of the release build ran once under `faketime`, 400 days ahead. Only those failed that compare the clock
with one that `faketime` cannot move: the kernel's receive timestamps, and etcd's check of certificates that the test has just made.

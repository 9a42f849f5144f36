# With little free space, the scenario checker reported a false `event_undone`

**Found by** an independent, model-run test of suspected bugs, after four end-to-end tests had failed on a full disk.

**Cause.** A node that is short of space deletes a closed log once its archive file is written. The checker counted only logs.

**Fix.** On a real disk, an archive file whose log is gone counts for each event that it has with the same content. The rule is
still two machines. On a simulated disk only logs count, because there the checker also requires the fsync before the delivery.

**Test.** `CheckerTest.ArchiveFileOfADeletedLogCountsForTheEventsThatItHas`.

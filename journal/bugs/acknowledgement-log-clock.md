# A step of the wall clock deleted the log of acknowledgements

**Found by** an independent, model-run comparison of the manual with the code. It was shown in a unit test only.

**How it showed.** After a forward step of more than a day, the next acknowledgement deleted the node's whole log. A later
restore of etcd would then have undone those acknowledgements, unless another holder had logged them.

**Cause.** Files expired by the wall clock alone.

**Fix.** A file also stays until 24 later hours have entries. A step adds one such hour. A busy node keeps as much as before,
and a quiet one keeps its files for longer.

**Test.** `AcknowledgementLogTest.StepOfTheWallClockDeletesNoRecentEntry`. `EntriesOfEarlierRunsAreKeptForADay` skipped from hour 1
to hour 25, which is such a step. It now appends in each of those hours, and expects the same file to be deleted.

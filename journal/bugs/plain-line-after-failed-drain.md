# A failed drain ended the JSON log with a plain line

**Found by** an independent, model-run check of request histories and logs.

**Symptom.** A node that exited with status 3 wrote `error: the node stops with 1 unacknowledged results ...` as its last line.

**Cause.** The node returned its error to the command line, which printed it as it does for any command. A drain's timeout and a
stalled worker took the same path.

**Fix.** A node that has started logs its final error as `node_failed`. An error that prevents the start is still a plain line, and
so is the notice that the game has called `exit`, after which the process aborts at once.

**Tests.** `NodeStopTest.DrainThatTimesOutReportsItsResults` and `CordonThatLeavesAResultBehindFails`.

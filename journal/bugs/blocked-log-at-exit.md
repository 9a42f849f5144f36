# A drain ended with status 142 if nothing read the log

**Found by** an independent, model-run test of the runtime.

**Symptom.** With a full pipe as standard error, a drained node exited after 10 s with status 142, so systemd would have
restarted it.

**Cause.** The shutdown joined the log's thread under the timer that guards against a stuck worker or disk.

**Fix.** The log's thread is joined last, under a timer of 3 s that exits with the status that the node has already
determined.

**Cost.** The lines that nobody has read within those 3 s are lost.

**Test.** `ServiceTest.StopHasStatus0WhileTheLogIsBlocked`.

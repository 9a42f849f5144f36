# A drain waited without limit for a busy target

**Found by** a model-run review of [the longer drain](drain-timeout-ends-transfer.md). It has been shown only in the simulator.

**Symptom.** A stalled holder kept asking the only target to fetch a result, and never sent a chunk. The target refused the
draining node's copy as busy, and that node kept running.

**Cause.** Each refusal counted as progress, which postponed both the evacuation's timeout and `drain_timeout_s`.

**Fix.** After a refusal, a stopping worker asks the target for the offsets of its transfers. Only an offset that is new
for that match, source and target is progress, so the repetitions of a failing transfer are not.

**A failed attempt** counted no wait at all. A node then gave up while its target received the same result slowly from another holder.

**Cost.** One more call per refusal, with a new method. A target of 0.3.0 does not answer it, so a wait for that target is never progress.

**Tests.** `BusyTargetTest`. The first fails without the fix, and the second with the failed attempt.

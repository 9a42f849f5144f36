# A late primary sent fewer than 20 snapshots per second

**Found by** an independent, model-run test of the system's limits.

**How it showed.** With ticks of 30 ms, clients got 11 snapshots/s. It is now 20. Simulated workers with too many ticks sent 9 to 10, and now 20.

**Cause.** The rate limit and the minimum were counted in ticks. A worker that was over 100 ms behind also went down to 10 on purpose.

**Fix.** Both count the ticks that the schedule has reached, which is real time. The rule for 10 snapshots/s is deleted.

**Cost.** A worker that cannot afford 20 snapshots/s falls behind faster.

**Test.** `BusyClusterTest.PrimaryThatRunsHalfOfItsTicksSendsTheMinimumRate` and `WorkersThatFallBehindSendTheMinimumRate`.

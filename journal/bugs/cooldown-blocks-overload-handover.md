# A worker fell seconds behind beside workers with room

**Found by** a trace of the offers in `scenarios/shared_hosts.toml` with 90 matches.

**How it showed.** View lag at p99 was about 2 s, and schedules were reset.

**Cause.** A worker that had handed a primary over accepted none for 10 s. In a busy cluster, that was nearly every worker.

**Fix.** The cooldown does not apply to a sender that cannot keep the minimum rate.

**Test.** `WorkerThatHasJustHandedOverTakesAPrimaryFromAnOverloadedOne`.

# A node that reached only etcd deleted registrations and delayed aborts forever

**Found by** a model-run review, and confirmed in the simulator.

**Symptom.** After 10 minutes, such a node deleted the registration of every worker that it had probed. And a match that had
lost one replica, and whose second was on that node, stayed `running` without a limit, so that it had no result.

**Cause.** The deletion took one worker's timeouts for proof of a failure. The veto against an abort showed that a worker was
alive, but not that any of its matches could play.

**Fix.** The deletion of a silent worker's registration waits for the same veto as an abort. A worker withholds its veto
once all its replicas have been stalled for a minute. The workers of a match that plays therefore still veto.

**Not built.** A time limit at the suspecting side would abort healthy matches again, because a cut-off standby cannot see
whether the others play.

**What remains.** The veto is per worker. If only the link between the two remaining replicas has failed, and both workers
play other matches, the match waits for that link or for the end of those matches.

**Tests.** `IsolatedNodeTest`, and `IsolatedNodeKnownIssueTest` for what remains.

# A replica that was cut off issued tokens after the end

**Found by** an independent, model-run check of request histories.

**Symptom.** After `end` had succeeded, the node of a standby that was cut off still issued tokens.

**Cause.** A replica issued tokens for 3 s after its last released tick, without any evidence that the match was running.

**Fix.** Only a primary that replicates on time issues a token at once. Any other replica needs a current read of the record,
the release of a new tick, or, if etcd is silent for 30 ms, answers from most of the machines that it knows.

**What remains.** A majority without etcd cannot tell an outage of etcd from a partition behind which the match ends. Two
fixes were considered and not built. Requiring etcd would stop tokens while a failover waits for an election of etcd. Treating
the 3 s as a lease would delay every end that follows the loss of a replica.

**Tests.** `RequestAnswersTest.NoTokenIsIssuedAfterTheEnd` and `DeposedPrimaryIssuesNoTokenAfterTheEnd`.

# A standby issued a token for an ended match when its partition healed

**Found by** an independent, model-run check of request histories, four times in runs with random faults.

**Symptom.** A standby's machine was cut off for 1.2 to 2.5 s, and the match ended meanwhile. A token request that was waiting at
that node succeeded when the links returned.

**Cause.** While etcd is silent, a standby issues a token if most machines answer its probe. Datagrams can pass before the read of
etcd returns. The match's other members counted towards that majority, because the probe did not ask about their replicas.

**Fix.** The probe names each member's replica. If one has stopped, the standby issues no token. It waits 10 ms after the majority
for the members' answers. If they are slower, or cannot be reached, the [known issue](token-after-end.md) remains.

**Test.** `StalePhaseTest.StandbyIssuesNoTokenWhenItsPartitionHealsAfterTheEnd`.

**Failed attempt.** Waiting for the timeouts of silent members took 250 ms in
`BackendRequestsTest.TokenRequestDoesNotWaitForEachFailedMemberInTurn`, whose limit is 150 ms.

# A primary that was cut off reported `running` after the end

**Found by** a model-run review, and confirmed in the simulator. The second symptom was found while fixing the first.

**Symptom.** After `end` had succeeded on its successor, a cut-off primary reported `running` for up to 500 ms. One that had
also been paused for 2 to 3 s issued tokens.

**Cause.** A status needed only a released tick within 500 ms, which is longer than a takeover. A token was issued at once if the
last released tick was on schedule, but a long pause shifts the schedule.

**Fix.** A status takes the [verification of a token](token-after-end.md). The lag also counts from the time of the last release.

**What remains.** If most machines lose etcd and the other replicas, a replica among them passes that verification for 3 s.
Requiring etcd was tried. It fixes this, but fails `TokenRequestDoesNotWaitForEachFailedMemberInTurn` and
`EveryNodeIssuesTokensWhileAFailoverWaitsForTheStore`, which assert the promise of tokens while etcd is down. In the first, the
standby reaches most machines, but neither etcd nor another replica. It sees exactly the same behind a partition, so no rule at the issuer
keeps both promises. Only the other side could, by delaying every end until 3 s after the loss of any replica. That was not
built: it delays ordinary ends, to withhold a token whose match is over either way.

**Tests.** `StalePhaseTest`, and `StalePhaseKnownIssueTest` for what remains.

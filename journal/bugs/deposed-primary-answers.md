# A deposed primary answered as if its ended match were running

**Found by** an independent, model-run test of the core.

**Symptom.** A primary was cut off, and its successor ended the match at once. Until 500 ms after the cut, requests that started
after the acknowledgement still got 409 "still running" for the result and the acknowledgement, and a page of events. If the old
primary had lost only etcd and its standbys, it also reported `running` and issued tokens, and healthy nodes passed all of these on.

**Cause.** Only a status and a token took the [verification of the phase](token-after-end.md). Without etcd, that verification
accepted answers from most machines, although none of them was asked about the match.

**Fix.** Every answer that does not wait for the release of a tick takes the verification. Without etcd, a primary needs evidence
from its standbys that is newer than the request: either all of them name it as their primary, or one acknowledges a new tick. One
standby that names it is not enough, because it may be sealed and have missed the new record. A sealed one acknowledges no tick.

**Cost.** While replication lags by more than the failure timeout, a request for events or the result reads the record. A primary
that has lost etcd and all its standbys issues no token.

**What remains.** A standby that has lost etcd and the other replicas still issues tokens for 3 s if it reaches most machines. They
could read the record for it. That was not built: it multiplies the reads just when etcd is slow, and fails like the standby's own
read if etcd needs more than the few milliseconds that a token may wait. A primary whose last released tick is within the failure
timeout still answers at once, which assumes that a takeover and an end together take longer than that.

**Tests.** `StalePhaseTest.DeposedPrimaryGivesNoAnswerOfARunningMatchAfterTheAcknowledgement`, and `StalePhaseKnownIssueTest` for the
standby.

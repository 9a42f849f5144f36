# A client whose replicas were all replaced resumed after more than 2 s

**Found by** a test of the sessions, which was a known issue.

**Cause.** The search waited 500 ms for the known replicas, and only then sent its first Hello to the token's other addresses. Four round
trips followed: the cookie, the referral, the path challenge and the snapshot.

**Fix.** Those Hellos leave at the start of the search, because they cost a server no state. If no known replica has sent even a Challenge after
250 ms, the requests follow. A failover with a live standby still asks nobody for a referral within its first second.

Simulated, for 1,200 clients with a round trip of 200 ms and 10% outage loss. The times are from the fault to the first view, in ms.

| Design | p50 | p99 | Maximum | Above 2 s |
| --- | --- | --- | --- | --- |
| Before | 1,832 | 2,162 | 2,408 | 82 |
| Early Hellos | 1,568 | 1,962 | 2,644 | 9 |
| **And requests after 250 ms of silence** | 1,342 | 1,692 | 2,000 | 0 |

The worst client has no margin, so a longer run of losses can still exceed 2 s.

**Cost.** A stalled client sends Hellos to up to three more addresses in the first 500 ms of its search. After an outage of its own link, it can
cause a referral that it does not need 250 ms sooner.

**Tests.** `ClientWhoseReplicasWereAllReplacedResumesWithinTwoSeconds`, `SearchAsksAFallbackAddressEarlyIfNoReplicaAnswersItsHello`.

# A throttled primary filled its link with a seed during its standby's takeover

**Found by** an independent, model-run test with real processes.

**Symptom.** On two machines with several workers each, play stopped for 2 to 7 s when the primary's egress was limited to
500 kbit/s with a queue of 200 or 500 ms.

**Cause.** The primary found its standby blocking, and seeded a spare on another worker of the standby's machine. The candidate's
own spare had to answer over the same link, and was not ready after 700 ms. The primary re-elected itself, and the cycle repeated.
Even without that seed, a queue of 500 ms left the candidate only 200 ms.

**Fix.** While a primary yields to a candidate that answers, it has no spare on that machine. It waits 1 s before it re-elects itself.
Spares on other machines stay, because the throttled link may be the candidate's.

| Real processes, 8 players, both queues in turn | Trials with a gap above 2 s |
| --- | --- |
| Before, 4 workers per machine | 8 of 8 |
| No spares while yielding and 700 ms, 4 workers | 2 of 8 |
| The fix, 2 or 4 workers | 1 of 16 |

**Cost.** If the candidate finds no spare, play resumes 300 ms later than before.

**What remains.** The one late trial had the queue of 500 ms, and a gap of 2.7 s: its spare was seeded just after the re-election.
The simulator has a short queue for each worker, and shows none of these gaps.

**Tests.** `YieldingPrimarySeedsNoOtherWorkerOfTheCandidatesMachine` and `CandidateMayFindItsSpareOnlyAfterALongQueueHasDrained`.
The expected failure `ThrottledPrimaryKnownIssueTest.PlayResumesOnTwoMachinesBehindALongQueue` models the queue as a constant delay.

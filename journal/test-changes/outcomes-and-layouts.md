# Tests that changed with durable outcomes, rule L8 and the layouts

| Test | Change | Reason |
| --- | --- | --- |
| `EndWaitsUntilEachEarlierRevisionHasASuccessorOnDisk` | It expects no outcome for 20 s and then `ended`, with an fsync of 40 s instead of 1 h. | It expected the abort of a finished match, which was the bug. |
| `DrainDoesNotWaitForAMatchWithoutReplicas` | Replaced by `DrainKeepsTheVoteOfAMatchWithoutReplicas`. | It expected the exit that discards a needed vote. |
| `RequestedAbortInPartitionTest` | It checks the request both while the minority plays and after the abort, and that play has stopped by then. | It expected the minority to play after the abort. |
| `MinorityIssuesNoTokenAfterARequestedAbort`, `MinorityGivesNoAnswerAfterTheMajorityHasAbortedAndRestarted` | They wait for the abort. | It now takes 10 s and an fsync. |
| `StandbyThatWasIsolatedDuringAQuorumOutageDoesNotAbortAHealthyMatch` | It allows a gap from 7.5 s into the outage until its end. | Its primary hears nothing from three voters for 15 s, which is the case in which it must stop. |
| `MatchOnFourMachinesIsDegraded` | Replaced by a test of the refusal, and one of a match that starts degraded. | Four machines refuse `failure_tolerance = 2`. |
| The sweep | A seed with `failure_tolerance = 2` gets five machines if it has drawn fewer. | The same. Its faults are unchanged. |
| `DesiredVoterCountFollowsTheLayout` | It calls the new function with the same layouts, and one more. | |
| `SilentCreatorsAreNoEvidenceOfACrash` | It compares the spare capacity with an idle node's. | It used a witness's, which is now 0. |
| `TickAllocatesNothingOnAnyReplica` | It also delivers each frame's acknowledgement. | It delivered only the unsolicited report, for 9.6 s, which renews no lease. |
| `VoterTableTest` | Its fake voters answer `StoreOutcomeRequest`. | Recovery makes that call. |

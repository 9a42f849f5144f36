# The test changes of ae255bf4, bf2a8ee5 and 846ed446

An independent, model-run review. Its author wrote only the last section's changes. The verdicts come from reading, except where a mutant or a run is named.

| Test or check | Verdict |
| --- | --- |
| `EndsAfterAnAbortThatLeavesOneReplica`, replaced by two tests | **Weaker, and accepted.** `StandbyThatAbortsWithAShorterLogReportsNoEarlyEnd` shows that the demanded 204 can be false. The new tests keep the faults, and assert the exact answer at each stage. Real processes gave the same 503, 404 and 204. |
| `StandbyThatIsCutOffWhileTheOtherAbortsReportsNoEarlyEnd` | Stricter. The former expected failure must give `kUnavailable`, and then the segment. |
| `DeletionCheck` | As strict as the promise. An exempt event is in another file on that disk, whose own deletion is checked, so two files cannot justify each other's deletion. Its test fails each condition alone. It does not check that the other file is synced. |
| The check of acknowledgements within 2 s | As strict as the promise, since an acknowledgement needs two disks. It is coarse: a full disk during any part of the wait exempts the whole wait. |
| `WaitOfALateRequestIsThatOfTheMainThread` | As strict. It has the same bounds, and samples as a node does. |
| `WaitOfALateRequestExcludesTheSleepBeforeAThreadWakes` | **Weaker, and replaced.** Its own `read_cpu_wait` took the sample. So it passed with a mutant whose `lower_priority` takes none, which is [the bug](../bugs/background-thread-excuses-deadlock.md) that it is for. |

Tests of the fixes on real processes found [a regression with one standby](../bugs/large-frame-promotes-slow-standby.md), now fixed, and
[a list that omits a match after a node is added](../bugs/list-omits-isolated-match.md), which is open.

## Changes of this review

No other model has reviewed these.

| Test | Change |
| --- | --- |
| `WaitOfALateRequestExcludesTheSleepBeforeAThreadWakes` | It calls only `lower_priority` during a sleep of 1 s, and allows half of that for a sanitizer's thread. The mutant fails it. |
| `ThrottledPrimaryIsReplacedIfTheTransferWouldTakeSeconds` | With one standby, it demanded a takeover within 1 s, which is the regression if the standby has the slow link. That case is now `PlayWithOneStandbyResumesWithinTwoSecondsIfThePrimaryIsThrottled`, with the same fault and the promised 2 s. |
| `TransferOfUnderASecondCausesNoTakeoverLateInATerm` | Two standbys, because the time limit now applies only then. The link has twice the rate for the two copies. |
| `SuccessorThatRepeatsTheFrameMayTakeSeconds` | Two standbys, for the same reason. The workers have room again before the last assertion. A mutant without the exception for a successor fails it. |

A further model-run reading accepted the test that 8baa1225 replaced. It has the same faults, and the 204 that it demanded after two restarts can be false.

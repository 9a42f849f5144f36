# Tests changed after the third review

| Test | Change |
| --- | --- |
| `AllReplicasLoadConcurrentlyWhileAnotherMatchPlays` | The other match may be at most 5 ticks behind the elapsed time, both after the load and at the end. It had a fixed count of 1,195 ticks in up to 20.5 s. |
| `SessionTracker` | It skips only the inputs of seats that an AI player held before the tick. Any other input without a session fails a check. |
| `CommandTableTest` | Its two tests of eviction went with that mechanism. One test now asserts that a full table keeps every id for a day. |
| `BacklogOverridesCostsThatPredictSpareCapacity` | It asserted that a backlog refuses the players of admitted matches. That rule broke promise 5 in 32 of 66,000 sweep seeds, where a worker refused a join right after a pause. The test now asserts that a backlog leaves that headroom unchanged, and `BacklogAfterAPauseRefusesNoJoin` runs one of those seeds. |
| `NoJoinIsRefusedAboveTheMinimumRate` | It passes since that change, so it is no longer an expected failure. It has the same file and 100 seeds. `NoMatchIsRefusedAboveTheMinimumRate` is a new expected failure for the refusal of a creation. |
| `PlaysThroughTheSecondInterfaceWhenNothingReachesTheFirst` | It reads the index of the socket's interface in place of its name, which QEMU cannot return. This row and the previous one came after the last review. |

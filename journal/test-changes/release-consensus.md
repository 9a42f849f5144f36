# Tests and checks that changed with the last fixes of consensus

## Tests

| Test | Change | Reason |
| --- | --- | --- |
| `EndKnownIssueTest`, `FailedLoadKnownIssueTest` | Now passing, in `SweepSeedTest` and `GameCrashTest` | Fixed. The second now requires steady ticks, and no longer accepts an abort. |
| `GameLoadTest.StalledMatchResumesSoonAfterItsLastNodeIsRepaired` | Ported to `MatchIsProtectedSoonAfterItsLastNodeIsRepaired` | It asserted the stall that is now fixed. With the same faults and times, it expects the takeover before the repair, and a ready standby 1.5 s after it. |
| `VoterTableTest.RecoveredEntryLinksOnlyRevisionsThatListedItsVoter` | Split in two | Its two entries contradicted each other, and restored voters of one node now share their records. A restored voter also sends its record's own linked revision, 1, where it sent nothing. |
| Three `StoreConformanceTest`s | They read `result_revision` instead of expecting 1 or 2. | A revision now ends with a hash. |

## Checks of every run

| Check | Change | Reason |
| --- | --- | --- |
| A changed outcome, and `aborted` after `match_ended` | **Weaker.** Waived if, when outcome recovery first aborts the match, every node that wrote the `ended` record has since had its disk wiped or replaced by a copy without it, and the store lacks that record. | This is the failure model's last assumption; see the [review](review.md#sweep-seed-8003954). Seeds 8003954 and 9539782. `RecoveredAbortAfterTheEndIsAViolationWhileAnyCopyIsLeft` tests its limits. |
| A request without an answer | **Weaker.** Waived for a creation or a token if the match still has no quorum at the end of the run. | Such a match answers `unavailable` by design, even while it plays. In seeds 9525918 and 9528962, two of four voters were lost for good. |
| No match was created | **Weaker.** A creation counts until its answer, not only until the match's start. | In seed 9541343, the store was down until 66 ms before the end of the run. The match started in time, and its answer came just after the end. |
| Marks of known issues | Three more cases are marked, and so only counted by the sweep: a failover while the standbys load again after a divergence (9521567), a crash of the game while the only standby loads (seeds 9511486, 9517397, 9518482), and a new standby that only a throttled machine can take (9502642). | Each is a listed known issue with an expected-to-fail test, and none is fixed. They still fail a scenario. |

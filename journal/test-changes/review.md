# Review of the deleted and ported tests

Model-written, by a model that wrote neither the change nor the other lists in this directory. It compares 0.4.0 (4e4d7b94) with
09ad224b, and follows the repairs after it. All figures are simulated.

## Method

A script extracted the names and bodies of all tests: 1,969 in 0.4.0 and 1,972 after the change. 379 names were gone. Each is
covered by a list, by its own name, a pattern or its suite, except three renamed ports in `deleted_record_test.cpp` and
`RewindKnownIssueTest`, which became `EnteringObjectTest`. Where a port looked weaker, its old trigger was written again and run.

| Depth | Files |
| --- | --- |
| Read as a diff, or old beside new | Every modified file of `tests/node`, `tests/replication`, `tests/simulation`, `tests/scenario`, `tests/sessions`, `tests/client`, `tests/journal`, `tests/runtime`, `tests/end_to_end` and `scenarios`, except `store_dispatcher_test`. The deleted tests of results, absence, vetoes, sweeps, drain verification and older copies. The exemptions in `run_checks.cpp`, `backend_check.cpp` and `result_check.cpp`. |
| Only the port read | The ports of `busy_target_test`, `copy_chunk_fetch_test` and `long_transfer_test` |
| Only names read | The deleted tests of the etcd client, the dispatcher, the acknowledgement log and mixed releases. The new `tests/store`, `migration_test` and `consensus_test`. |
| Not read | `deletion_check.cpp`, the invariant monitor, the sweep's generator, and the bodies of the other new files |

The review ran only the tests that it restored or questioned, with clang at -O1. It ran no mutation test, sweep or real process.

## Findings

| Finding | State |
| --- | --- |
| **Unread saved events could be deleted.** The ports of `ServedRangeTest` acknowledge with `result_revision`. With the old trigger, a plain acknowledgement covered events that had arrived after the read, and nothing reported it. | Fixed. `ServedRangeAfterRestoreTest` acknowledges without a revision, also if the store was full at the first read. |
| **An exemption hid regressions.** The scenario check counted a throttled machine as a lost voter, so tests on two machines could not fail. `sweep_9056059` "passed" with a gap of 2,631 ms. Without the exemption it fails, as do two `SlowMachineScenarioTest` that passed in 0.4.0. No list named this. | The exemption is gone. Both regressions are fixed, and `sweep_9056059` is an expected failure again. |
| A power loss before a new voter's entry is durable leaves the match `unresolved`, with every disk intact. 0.4.0 aborted it, and the port dropped that assertion. | Open regression: `AbortKnownIssueTest` |
| `RepeatedHistoryRequestsLeaveNoBacklogOnASlowDisk` and `DeposedPrimaryReportsNoAbortOfAnEndedMatch` passed in 0.4.0, and became expected failures. | Open regressions, in the README. Neither loses data or gives a wrong outcome. |
| `LoneStandbyLeadsWithinASecond*` repeated its creation in a loop. Without it, seed 7 failed. | Fixed, and the loop is gone. |
| `CreationWhoseKeysAreDeletedBeforeItsAnswerIsNeverDenied` was deleted, and failed when restored: a creation answered `not_found`. | Fixed |
| `MatchThatEndsAfterARestoreHasAReadableResult` and `ResultIsServedAfterThreeTakeoversAtTheLastTick` searched for error texts that no longer exist, so they could not fail. | They now reject any error of the result, and pass. |
| `HealthyPrimaryDoesNotHandOverToItsSlowStandby` was listed as fixed, but had passed by chance. | An expected failure again |
| Two known issues were listed as fixed with a narrower trigger: a flood from the backend's own address, and inputs in a power loss. | New expected failures: `ApiKnownIssueTest`, `PowerLossKnownIssueTest` |
| Ten tests of promises were deleted as tests of mechanisms. | Restored and passing: eight in `StoreLossTest`, two in `CorruptOnlyCopyTest` |
| `NoNodeDeniesThatTheMatchExists` waited 4 s, `CopyOfAReplacedPrimaryIsNeverTheResult` no longer asked the API, and `ExpiredAcknowledgementTest` compared no events. | Restored and passing |

Some restored tests differ from their originals. Two enable recovery mode, and one reads by incarnation (A1). One ends its match,
which a restore no longer aborts, and one waits for the final record instead of the first row. The two of `CorruptOnlyCopyTest`
were tests of a standalone node, and now damage a file that the store lacks.

## Weaker ports that were accepted

- Expected aborts became `unresolved` where a disk is lost or a majority is silent, and several layouts gained a witness.
- `MassFailureTest` keeps its old trigger as an expected failure. The failure model names that regression.
- Files stay for the retention, and the exit of a drained node waits for the store.
- While `missing_nodes` is not empty, the last page of events needs `result_revision`. In 0.4.0 a plain read got it.
- `StandbyThatWasListedWithoutNotificationTakesOver` cuts after the decision. The old cut also fails with five voters, presumably
  because a ballot needs replies before it can commit. It is a second fault within one repair (A3).
- `LostNoticesCauseNoTakeover` has two standbys. An only standby needs no notice, which `OnlyStandbyLeadsAfterTheAcceptRequestAlone` tests.
- `LargeFramesCrossALongAndLossyPath` passes with 3 seeds, where its expected failure searched 100. In 30 seeds no primary changed
  and no client resumed late, but three had a second with fewer than 20 snapshots.
- Two `OverloadScenarioTest` also pass with 3 seeds. Their list says that no seed of the former searches fails, which the review
  did not repeat. No fix was aimed at them.
- `FleetModelTest` gives the store a higher rate. That is accepted, because the heartbeats alone exceeded the old one.

## Known issues that became assumptions

| | Case | Can a design avoid it? | Test of the bounded behaviour |
| --- | --- | --- | --- |
| A1 | A chosen id is denied or reused after the store has lost its row, while the holders are down or silent. | No: nothing tells it from an unused id. **Accepted.** | `LostRowTest`, `IdStaysTakenInRecoveryMode*`, `ResultIsNotDeniedInRecoveryMode*`, `CreationsThatOverlapARestoreBothKeepTheirResults` |
| A1 | The same for a finished match whose holders run and answer | **Yes**: 0.4.0 asked them in small clusters. `ResultIsNotDeniedRightAfterARestore*` fail when restored. It is a chosen regression, which recovery mode or a generated id prevents. | `LostRowTest` asserts that the result survives. |
| A1 | A restore brings back a pruned row whose id was used again. Requests without an incarnation then get the earlier match, also in recovery mode. | **Yes**: 0.4.0 served the later match in two of these cases. It is a chosen regression, and needs a reused id. | `ExpiredAcknowledgementTest`, `MatchThatReusedAPrunedId*` |
| A2 | A result is offered again after a restore. | Not while the nodes that know of the acknowledgement are down. **Accepted.** While they run, 0.4.0 repeated it, so that part is a chosen regression. | `LostAcknowledgementTest`: the same incarnation and events, and the second acknowledgement holds |
| A3 | `missing_nodes` is empty after all disks were restored from backups. | No: nothing else knows how far they were. **Accepted.** | `ResultFromDisksThatWereRestored*` asserts `may_lack_events`. |
| A3 | Acknowledged inputs are lost in a power loss. | **Yes**, by acknowledging them after the fsync. **Not accepted.** | It stays a known issue. |
| A4 | Partitioned replicas play on, separated standbys decide nothing, or the zone with the majority is silent. | No: the silent side may have ended the match. **Accepted.** | `MatchWhoseReplicasArePartitionedFromEverything*`, `MatchWhoseStandbysAreSeparated*`, `MatchInTwoZonesWaitsForTheZoneOfItsMajority` (new) |
| A4 | A result whose other holder returns with an empty disk is `unavailable`, not `data_loss`. | No: its real disk may return. **Accepted.** | `ResultWaitsForAHolderThatReturnsWithAnEmptyDisk` |

Nothing was reclassified under A5 or A6. Those entries, and the others under A3, keep their expected failures and stay in the
README. Some could not be reclassified as they are. A boot id would tell a killed node's truncated segment from a power loss, a
standby could restore its game in advance, and a loaded core or a smaller MTU is no limit of the link.

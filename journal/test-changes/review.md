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

# Second review: game processes, the model and the sweep's waivers

Model-written, by a model that wrote none of these changes. It compares 5c0220a7 with d96e083e, and also covers `seed-limit.md`.
All figures are simulated, with clang at -O1.

It read the diff of every modified or deleted test file except `tests/CMakeLists.txt`, the fuzzers, the binding assertions, the
test server, and nine files that only gained lines. It also read `run_checks.cpp`, and the diffs of `backend_check.cpp` and
`result_check.cpp` since 0.4.0. Of the new test files it read mostly the names. It ran no end-to-end test and no sanitizer.

## The product fails the former test

| Test | Finding | State |
| --- | --- | --- |
| `GameCrashTest.NextPrimaryKeepsTheCrashCountAndAbortsWithoutAStandby` | Its port lets the level load again, which the original did not. With the old trigger the match was still `running` without a primary after 592 s and 2,735 crashed loads. 0.4.0 aborted it within 12 s, as the failure model still said. | Open regression: `FailedLoadKnownIssueTest` |
| `GameCrashTest.CreationWhoseSlowLoadsCrashCostsNoNode` | It accepted any error. The actual one begins with "the store has lost the match's row", because the game's error has the code `not_found`. | It checks the message again. The wrong cause is open: `FailedLoadKnownIssueTest`. |

## Weakened, and restored

| Test | Finding | Now |
| --- | --- | --- |
| `TakeoverTest.CrashNotice*`, `ExitNoticeOfEitherMember*` | They were deleted as tests of a mechanism, but also tested a crash together with an unreachable, killed or newly listed standby. The replacement has no second fault. | `CrashEvictsItsPlayerOnceIfEitherStandbyIsKilledOrUnreachable`, `CrashOfTheGameReachesASpareThatDoesNotKnowThatItIsListed`. If the chosen successor is silent, no other is tried and the primary restores the game itself. Play then resumed after 316 ms, where the old limit for a takeover was 250 ms. The new limit is 500 ms. |
| `LevelThatStartsToCrash*` | The number of crashes lost its upper bound. | At most 15 in 40 s. There are 10. |
| `SweepFindingTest.StaleDiskDoesNotAbort*` | It got another trigger, which no list names. | The old one is back beside it, with its 10 seeds. |
| `QuickSweepTest` | Two new marks of known issues hide any low rate under CPU overload with several matches, and any late resumption of a throttled primary with loss between nodes. Both were failures in 0.4.0. | The test fails on either mark. Larger sweeps still only count them. |

## Waivers

| Waiver | Verdict |
| --- | --- |
| A majority of the voters is lost, killed or partitioned | **Too wide.** It held after the loss of three witnesses alone, although the replicas are then a quorum. It now needs a fault of a replica. |
| A stall without a quorum after any earlier fault of the primary | **Too wide.** Any fault counted, however long ago it was repaired. The quorum must now have been missing during that fault or the 2 s after it. |
| A late end with fewer than two usable machines | **Too wide.** It always held for a cluster of one machine. It no longer does. |
| An abort after a majority was partitioned | Accepted with the first change. It does not check that the partition lasted 10 s, nor does the waiver for two lost replicas. |
| `unresolved` after the loss of all replicas; no outcome after the loss of the row and two disks | Accepted (A3, A4). The last check also requires a lost quorum. |
| `not_found`, a repeated offer or a second match after the store lost data | Accepted (A1, A2). The first has no time limit, but the result must be readable at the end. |
| `result_revision` after a lost disk; a last check of 75 s; a creation with a chosen id during a fault of the store | Accepted. The events are still compared. |

With the three narrower waivers, 5,999 of the seeds 1 to 6,000 pass. Seed 2271 has a second with 16 snapshots after a throttle, and
fails in the same way with the former waivers. No test shows that the narrower ones reject a run that the former ones accepted.

## Accepted

- `FleetModelTest`: the rate follows from the code. A node has one cycle per second, and a fleet at most 1,000. At two requests per
  cycle, 80 nodes send 160 per second, above the old 154. The remaining 114 are a fiftieth of what the whole fleet has left, and
  its assertions are the same. It passes in 20 s. At 200 per second it had not finished after 240 s.
- `ConcurrentCreationsFindTheOnlyWorkersWithCapacity` ends each burst's matches. Without that, the first refusal comes in the
  29th burst, and only one further sequential creation succeeds, so the workers are full.
- `PageIsShortAndNotTheLast*` at 300 kbit/s and `StandbyThatIsGoneIsReplaced*` with 62 s need those values to reach their case.
- The three scenarios that kill the primary in place of a `game_crash`, and `RandomizedReplicationTest`, lose the same machines at
  the same times. The latter has no crash handover among its faults; only the sweep draws that.
- `KillInTheStepAfterInputsRemovesNoPlayer` has two kills in place of seven, because a third now aborts the match, as documented.
- `UdpClientKnownIssueTest` is an expected failure again, with the text that it had in 0.4.0.
- Both entries of `model.md`, and the other entries of `game-processes.md`. The other edits of the lists are as strict or stricter.
- `seed-limit.md`: the optimized build keeps every seed, and `ZoneLossTest` keeps its ten and both symptoms. Expected failures are not limited.
- Not listed anywhere: only replicas propose in `CompetingProposersDecideOneRecordPerRevision`, as in the product; sanitizer builds skip
  the bounds on object counts, since they shrink the world; `UpgradeTest` expects a new error text.

# Third review: quorum reads, the planner, the backend's API, the game interface and the chunk stream

A model that wrote none of these changes compared each list with the diffs of `tests/`, `scenarios/` and `src/scenario/check` since
2dcf471c, up to a3cb12b4. It read the diffs, and did not run the tests.

## Objections

| Test | Objection | State |
| --- | --- | --- |
| `snapshot_fuzzer` | After a loss or a rejected mutation it no longer compares any view, although a snapshot that decodes must still be exact. | Fixed |
| `LowRateLinkGetsChainedSnapshots…`, `ParityIsSentOnlyWhereLossSplitsSnapshots` | Their client requests no depth, unlike the shipped one. With a depth, the first gets 116 snapshots and fails its limit of 150. | [Fixed](release-paths.md), and accepted by the fourth review |
| `ShortQueueDoesNotHideCongestion` | Its rate is now fixed, and nothing asserts that the lower demand still exceeds it. | [Fixed](release-paths.md), and accepted by the fourth review |
| `FullClusterKeepsTheMinimumRateAfterAFault` | It moved to another seed, and then to another trigger, a drain during the burst. That is a valid expected failure of the same promise. But no test runs the former file: neither its 100 seeds that now pass, nor seed 9082518, which fails. | Fixed in part: tests run five of those seeds and 9082518. All 101 passed once at ac452dcd. |
| `AllReplicasLoadConcurrentlyWhileAnotherMatchPlays` | The bound of 1,195 ticks now spans up to 20.5 s in place of 20.2 s, and half of that has no load. | [Fixed](release-lead.md) |
| `SessionTracker` (not listed) | It skips the inputs of any seat without a session, and not only those of AI players. | [Fixed](release-lead.md) |
| `QuickSweepTest` | A part of its seeds now runs with a `failure_tolerance` of 2, in place of their former workload. | Accepted: the author ran all 2,000 once with the former workload, and they passed. CI does not repeat that. |

## Accepted

- `quorum-reads.md`: the two dropped commands expected the answer that was the bug. The clients' events show the same progress, and the
  minority's refusals are tested for more requests than before.
- `move-planner.md`: the five former expected failures have the same scenarios, limits and seeds. Not listed: the checks have a new mark,
  `PlayContinuesIfNoMachineCanReplaceTheStandby`. It covers a subset of the removed `SlowOnlyStandbyIsReplaced`.
- `backend-api.md` and `operations.md`: all entries.
- `game-interface.md`: the other entries. `NewLevelIsLoadedOnOneNodeFirst` tested a deleted mechanism.
- `chunk-stream.md`: the other entries. The limits on header bytes follow the format, and are no promise. The decoder's memory limit has
  grown, but it counts more, and the total has fallen. The larger worlds restore their tests' triggers. `OtherProtocolVersionIsRejected`
  now rejects every older version, which is an incompatible change and not a weaker test.
- The later entries of `quorum-reads.md`, `move-planner.md` and `operations.md`, and `density.md`. The split of `run_checks.cpp` changes a
  waiver only for a `failure_tolerance` of 2. The renaming in `tests/replication` changes no number.
- Not listed, and no weaker: `StoreFeedTest` expects a due entry one read sooner. `MovePlannerTest` needs more evidence for a move, as the
  planner now does.

## Sweep seed 8003954

A player is told `match_ended`, and the result is `aborted`. Between those, the disks of both voters are replaced by copies from before
the end, and the store's row is deleted. **That is outside the stated assumptions.** No copy of the outcome is left, so no design can
answer `ended`. What remains looks like a power loss during the match, for which `aborted` is right. A design could answer
`unresolved` only by keeping further evidence of the rollback outside those disks, such as each journal's position in the node's
row, and a restore of the store would remove that too. The assumption said that the store "already has" the end, which was true here
before the deletion. It now says "still has". The checks [have since come to waive](release-consensus.md) this case.

## Late changes

| Change | Verdict |
| --- | --- |
| `SlowOnlyStandbyIsReplaced` is an expected failure again. | Accepted only because it is one at d96e083e too, with the same scenario and seeds, and has its known issue. It did pass in between, so this reverts a claimed fix. Which change of the codec made it fail was not analysed. |
| `DelayOfAllMachinesMovesNoMatch` is a new expected failure. | Accepted. It is deterministic, replaces no passing test, still runs the history checks, and has its known issue. |
| Sweep seed 8100888: after the deletion of a row, a chosen id names the aborted first attempt of its creation. | By the file's account it is within A1, because the id is chosen and the store lost a commit. The reviewer did not trace it. Unlike 8003954 it looks avoidable, since an attempt that never ran a tick need not take the id. It has since been fixed: `DelayedRegistrationOfAnAbandonedAttemptDoesNotKeepTheId`. |

# Fourth review: the last changes before 0.5.0

A model that wrote none of these changes compared the `release-*.md` lists with the diffs of `tests/`, `scenarios/`, `src/scenario/check`
and `src/scenario/simulation` from a3cb12b4 to ac452dcd. It reviewed them by reading, and built nothing. Its only run was
`scenario sim` on `sweep_9082363`, with the seeds 9082363 to 9082462 and 9082518. All of them pass.

It compared the split of the sweep's generator as sorted lines, and the renaming of `Follower` and `seed` word by word. Neither changes a
number. It did not read the new files in `journal/open-faults`, nor the new helpers in `tests/support`.

## Objections

| Test or check | Objection | State |
| --- | --- | --- |
| The mark `TakeoverCompletesIfTheOnlyOtherMachineIsThrottled` | It needed no throttle. Kills, drains or full disks that left fewer than two machines also set it, and `QuickSweepTest` only counted it. | Fixed in 805fbf22. `QuickSweepTest` fails on the mark. |
| The waiver of an unanswered request without a quorum | It also covered a client that had its token, whose join needs no quorum read. | Fixed in 805fbf22 |
| The waiver of a changed outcome | Every `kill_stale` counted as a loss of the end, although the restored prefix of the journal can still contain it. | Fixed in 805fbf22 |
| `two_paths.toml`, `crowded_failover.toml` | Each misses a bound, and no test ran them. | Fixed in db269fbb: two expected failures with one match each, which also check the other bounds. The second needs seed 115 to fail at that size. |
| `ClientWithADownlinkCapResumesAfterItsPrimaryIsThrottled` | It became a passing test without a known fix, so its known issue has no expected-to-fail test. | **Open.** The entry stays, and says so. |
| `zone_loss.toml` on real processes, and the store at 1,000 new matches per second | These new known issues have no expected-to-fail test. | **Open.** Both are limits of speed that only a benchmark shows, and their entries say so. |

No test shows that the three narrower checks reject a run that the wider ones accepted. By their author's run, the seeds 1 to 2,000 pass with them.

## Accepted

- `snapshot_fuzzer` compares every view that it decodes, until the decoder has accepted a mutated payload. `wide_arithmetic_test` compares
  300,000 seeded divisions with those of the compiler.
- `release-consensus.md`: all tests. `GameLoadTest` and `GameCrashTest` keep their faults, and now require more. The waivers, once narrowed,
  match the failure model. The two new cases of a slow level load set the existing mark `PlayResumesIfThePrimaryFailsWhileItsNewStandbyLoads`,
  so the sweep does not count them separately. `QuickSweepTest` allows that mark.
- `release-paths.md`: all entries. `ParityIsSentOnlyWhereLossSplitsSnapshots` has a larger world and another metric, and would fail in its
  former world. It tests a mechanism and no promise, and the larger world restores its trigger. Nobody has shown that it fails without parity.
- `release-failover.md`: `SlowOnlyStandbyIsReplaced` searches more seeds from the same first one, and still runs the history checks.
- `release-lead.md`, `release-players.md` and `release-store.md`: all entries. The deleted tests of `CommandTableTest` tested eviction, and the
  new one asserts the stronger promise.
- Not listed, and no weaker: the two tests of `sweep_9082363`, and a bound on the failover gap in `fleet.toml`. A simulated game that is
  stopped still delivers a response that was due. The checker's expected view uses the product's `get_visible_owner`, but
  `FollowerTest` checks the hidden fields without it.
- Every new test that was read has assertions, and none bounds wall time. `AwaitedRequestsLeaveNoThreadBoundToACore` proves nothing on a busy
  machine, where no thread is bound; `CoreBindingTest` covers the release there.

## Product code

The review also read the code that decides who receives what, as of d960c7bf, and the journaled abort of 0ce8b9e1: a broadcast's
credential, delay and hidden fields, a follower's fields, the second path's keys and address validation, and restored voters. It found no
defect. One limit is stated in the failure model: a recovered abort is reported before its fsync, so the match can become `unresolved`
again after a power loss during an outage of the store.

# Fifth review: the last changes of 0.5.0

A further model read the changes from ac452dcd to e523a360, and ran nothing. It accepted the changed assertion of
`BacklogOverridesCostsThatPredictSpareCapacity`, since promise 5 sets an order and does not require a refusal. It found that both new tests can
fail, and no deadlock in the refresh that skips locked rows. No test covers a lasting backlog whose costs are underestimated, in which a worker now
admits players.

# Waivers, skipped tests and reclassified bugs

An independent, model-run review, by a model that wrote none of this code. It read the checks at 0076fc84, and ran what is named. Figures are simulated.

## Waivers of the checker

One build had all five waivers removed, and ran the sweep seeds 1 to 8,000. 17 more seeds failed.

| Waiver | Seeds that need it | Verdict |
| --- | --- | --- |
| An abort after a partitioned majority | 0 | **Narrowed** to a partition of 9 s or more, because voters abort after 10 s of silence. `PartitionOfAMajorityExplainsAnAbortOnlyIfItIsLong` pins it. |
| `unresolved` after the loss of all replicas | 7 | Stays. Witnesses have no ticks, and the silent replicas may be playing (A3, A4). |
| A late end with fewer than two usable machines | 0 | Stays. The last frame needs two disks (A7), so no fix has removed its cause. |
| No outcome after the loss of the row and two disks | 0 | Stays. No copy of the record may be left, and the check also demands a lost quorum. |
| `not_found` for a chosen id after the store lost data | 10 | Stays. Each of them has `delete_record`, which bypasses the trigger to model a short rollback, an open known issue. It has no time limit, because the holders can be down for as long. The last read must succeed. |

`SessionTracker` now skips only the inputs of AI seats. No test covers its check of any other input without a session.

## Loosened limits, and tests that depend on seeds

| Test | Verdict |
| --- | --- |
| `CrashEvictsItsPlayerOnceIfEitherStandbyIsKilledOrUnreachable` | **Restored** from 500 to 250 ms. The longest gap is now 223 ms. |
| `PeriodicReportsRestoreEveryRow`, 4 s for 3 | Stays. That is the period of the reports, which bounds the store's load. |
| `MemoryIsBoundedAndTheSteadyStateDoesNotAllocate`, 1.25 MiB for 1 | Stays. It counts the construction too, and the decoder of 0.4.0 would exceed it. |
| The store's rate in `FleetModelTest` | Stays. The heartbeats alone exceed the former rate. |
| `LowRateLinkGetsSmallerSnapshots…`, `ParityIsSentOnlyWhereLossSplitsSnapshots`, `ShortQueueDoesNotHideCongestion`, `AllReplicasLoadConcurrently…`, `sweep_9082363` | Repaired earlier; see [release-paths.md](release-paths.md) and [release-lead.md](release-lead.md). |
| `LargeFramesCrossALongAndLossyPath` | **Stricter**: every check in 10 seeds, instead of the resumption in 3. All of 30 seeds pass. |
| `ThrottledStandbyGetsNoPrimaryAfterTheThirdMachineHasRestarted` | All of 150 seeds pass, where 4 failed. |

41 files of `journal/open-faults` had no test. Each ran with its own seed and the next 12, and none had a violation.

| Files | Result |
| --- | --- |
| 36 | Every seed passes, so that is no accident of timing. `FormerFailureTest` now runs the 25 that take about a second or less. |
| `sweep_307430`, `sweep_881000380`, `sweep_881010871`, `sweep_9084275` | Their own seed passes, but 2, 1, 4 and 1 of the 12 have seconds with fewer than 20 snapshots, as their files say. They are not fixed. |
| `sweep_8007236` | Every seed fails, as its own does at 746c1906: the primary fails while its new standby loads the level. |

## Weaker promises

| Promise | Verdict |
| --- | --- |
| Not all disks of a match are rolled back | The [proof](../end-on-old-disks.md) holds. It is now A9. |
| A1, A2 | The proofs cover only holders that are down or silent. Recovery mode and acknowledgements on disk have since removed most other cases, and the README lists the rest. A reused id seemed to name the earlier match after a restore. That test pruned after a minute, but `store prune` refuses less than a day, for which [the later match takes the id](../bugs/restored-pruned-row.md). |
| A3, A4 | They hold for a design without a coordinator: a silent majority may have ended the match. What a healthy primary could still do is open, in `MassFailureTest`. |
| A5, A6 | Not proved, since a standby could restore in advance. Their cases keep their expected failures and their entries, and the failure model now says so. |
| A level that crashes in every new load | Undone: the match plays on. |
| Findings closed by documentation | Two incarnations of an id and the list's omission are known issues with tests. The feed of a full store is fixed (`FullFeedTest`). `double_failure` has 100.4, 99.0 and 97.4 ms with the seeds 108, 1 and 2. Its test drops that bound, and no page named the miss. **It is a known issue again.** |

## Reclassified

| Limit | Judgement | Test of the bounded behaviour |
| --- | --- | --- |
| A7, one machine for replicas | Agreed. A tick on one machine is lost with it, whoever votes. | `LossOfAllButOneMachineForReplicasStopsPlayOnlyWhileItLasts` (new), `PromisesNoFailureThatLeavesOneMachineForReplicas`, `ClusterThatCannotSurviveTwoFailuresRefusesTheMatch` |
| A8, both holders of older events are down | Agreed. Only a third copy avoids it, which is a second standby. | `OlderEventsAreUnavailableOnlyWhileBothTheirHoldersAreDown` |
| A9, an end on old disks | Agreed. The two runs of the proof are equal for every node. | `EndThatNoDiskHasBecomesAnAbortThatMayLackEvents` |
| A10, `may_lack_events` after a power loss | Agreed, given that the flag is also promised for restored disks. A design that clears it would call such a result complete, which is the worse error. | `ResultAfterAPowerLossHasEverySavedEventButCannotProveIt` |
| A11, a client without a live address | Agreed. Any finite list of addresses can fail. | `ClientTimesOutAndNeedsANewTokenAfterEveryMachineThatItKnowsHasFailed` |

The last four replace expected failures, and keep their faults and times.

## Skipped tests

Every test with a `GTEST_SKIP` ran in the release build, as root on the kind of machine that CI uses, and **none was skipped**: namespaces, veth, AF_XDP, NAT64, IPv6, huge pages and
`CAP_SYS_NICE` were available. No log of CI itself was read. `scripts/test.sh` installs `tayga` and prints each skipped test. The two tests of the allocator and the two bounds of
full matches skip under a sanitizer only. The latter two were not run.

## Two changes without a review

| Change | Verdict |
| --- | --- |
| 1b43359b: `SlowOnlyStandbyIsReplaced` searches from seed 9052080 | Accepted. It is a search for an expected failure, with the same scenario, symptom and count, and its entry stays. A change of timing can still make it pass: at one failure in 125 seeds, 400 seeds have none in 4% of cases. |
| 03ae29c9: `DirectorTest` without the marks | Stricter. Three tests demanded a failure with or without a mark, and now demand its text. `RestoreOfTheStoreExplainsNoFailure` keeps its failure. |
| The same, `DeletionOfAnUnreadEventFails` | As strict. |
| The same, `QuickSweepTest` | Stricter. A mark excused any seed, and a file excuses one, which must also fail. It compares only the kind of symptom, so a listed seed can get worse in that kind unnoticed. No file lists a violation. With a sanitizer it runs no listed seed. |

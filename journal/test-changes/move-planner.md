# Test changes for the move planner

| Test | Change | Reason |
| --- | --- | --- |
| `SlowMachineKnownIssueTest.PlayResumesIfAThrottledPrimarysPeersLoseDatagrams`, `PlayResumesIfAThrottledPrimaryHasFiveVoters`, `SlowOnlyStandbyIsReplaced` | Now passing, in `SlowLinkTest` | Same scenarios, symptoms and 100 seeds. |
| `SlowPeersKnownIssueTest.PlayContinuesIfAPrimaryIsThrottledAfterItsStandbysWereSlow` | Now passing, in `SlowPeersTest` | Same limit and 40 seeds. The run without slow standbys only validated the expected failure, and is gone. |
| `ThrottledPeerKnownIssueTest.HealthyPrimaryDoesNotHandOverToItsSlowStandby` | Now passing, in `ThrottledPeerTest` | Same trigger and assertions. |
| `FullClusterKnownIssueTest.LargeMatchesKeepTheMinimumRateAfterTheLossOfAMachine` | Now passing, as `FullClusterOfLargeMatchesTest.KeepsTheMinimumRateAfterTheLossOfAMachine` | Same shape, limit and 30 seeds. |
| `OverloadKnownIssueTest.FullClusterKeepsTheMinimumRateAfterAFault` | Other trigger; still expected to fail | `sweep_9082363` now fails with about one seed in 150, so the search took minutes and could find none. `sweep_3001762` adds a drain to the burst, and has the same symptom with many seeds. No test runs the old file. |
| `DirectorTest.ThrottledOnlyStandbyExplainsALowRateButNoLateResumption` | Ported to `ThrottledOnlyStandbyThatCanBeReplacedExplainsNoFailure` | The low rate is no longer marked as a known issue, which is stricter. |
| `QuickSweepTest` | Changed | It no longer rejects the mark for a throttled primary with lossy peers, because that mark is gone and such a seed now fails. |
| `HandoverTest` (four tests), `ThrottledPrimaryTest.PrimaryThatClientsDoNotHearHandsOverToALeavingStandbyToo` | Ported | `set_probed_by_clients(true)` is now `set_probing_share(1)`. |
| `PeerDelayTest` | Changed helper | Its probes also report which machines answered, as `PeerProber` does. So does `LostProbesAreSlownessOnlyWhileFramesAreAcknowledged`. The expectations are the same. |
| `scenarios/gray_failures.toml` | Stricter | It bounds the failover gap at 500 ms at p99. |

`SlowOnlyStandbyIsReplaced` is again the expected failure that it was before the planner, with the same scenario and seeds. It had passed
only with one version of the codec. With the final one a seed fails again, so the bug is rarer, but not fixed.

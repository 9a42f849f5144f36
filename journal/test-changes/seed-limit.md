# Tests changed to shorten the test run

The optimized build runs the same seeds, triggers and limits as before.

| Test | Change | Reason |
| --- | --- | --- |
| `CreationBurstTest`, `SeededPlacementTest`, `TakeoverAfterHandoverTest`, `SlowMachineScenarioTest`, `SweepFindingTest`, `ResultFaultsTest`, and the passing tests of `known_issues_test.cpp` | The sanitizer builds run the first twentieth of the seeds, and at least one. | A simulation takes 4 s optimized and 62 s under either sanitizer. These repetitions were over half of the sanitizers' test time, and one reached the timeout. |
| `ZoneLossTest.PlayResumesIfTheStoreIsNearItsLimit`, `MatchEndsOnRequestWhileTheStoreIsSaturated` | One test per seed checks both symptoms. | Both ran the same ten simulations. |
| `OverloadScenarioTest.FullClusterKeepsTheMinimumRateAfterADrain` | Also runs under the sanitizers. | One seed is affordable. |
| `LocalPostgresTest.RunsAsTheRootOfAUserNamespace` and its siblings | Fail without user namespaces, where they were skipped. | A skip hides that the claim is untested. |

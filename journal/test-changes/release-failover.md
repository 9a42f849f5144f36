# Test changes with the assigned successors and the backlog rule

| Test | Change | Reason |
| --- | --- | --- |
| `SlowMachineKnownIssueTest.SlowOnlyStandbyIsReplaced` | Still expected to fail. It searches 400 seeds instead of 100, from the same first one. | None of the first 100 fails after the change of timing, but 3 of the first 300 do. |
| `SlowMachineKnownIssueTest.ClientWithADownlinkCapResumesAfterItsPrimaryIsThrottled` | Now passing, in `SweepSeedTest`, with its first 10 seeds. Its known issue stays. | None of its 100 seeds fails after a change to the answers to probes, and a search of several hundred more found none. The cause was not analysed, so this may be only a change of timing. |

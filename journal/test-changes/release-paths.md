# Test changes: closing messages, connection limits and pacing

| Test | Change | Reason |
| --- | --- | --- |
| `UdpClientKnownIssueTest.ReleasesItsSeatIfItIsDestroyedDuringAnOutage` | Now a passing test of `UdpClientTest` | The trigger is the same. It waits until the client's socket is closed in place of 200 ms, so that a loaded machine cannot fail it. |
| `UdpClientTest.ReleasesItsSeatIfTheFirstClosingDatagramsAreLost`, `ChildProcessesInheritNothingAndNoDescriptorLeaks` | They wait until the client's socket is closed | A thread now sends the later closing messages, and then closes it. Every test of the suite now checks for leaked descriptors. |
| `ApiKnownIssueTest.ConnectionSurvivesAFloodFromItsOwnAddress` | Now a passing test of `ApiTest` | Fixed, with the same trigger. |
| `SnapshotPacingTest.LowRateLinkGetsChainedSnapshots…`, now `…GetsSmallerSnapshots…` | Its client requests a depth, as the shipped one does | It answers an open objection of [the review](review.md). The limits are unchanged. The link has 80% of what that client takes on a fast link with the same loss, as in 0.4.0, where the demand did not depend on the loss. The sender needed a fix to pass it. |
| `SnapshotPacingTest.ShortQueueDoesNotHideCongestion` | The link again has 80% of the measured demand, in place of a fixed 674 kbit/s | It answers the other open objection. The new rate is lower, and the limit is unchanged. |
| `SnapshotPacingTest.ParityIsSentOnlyWhereLossSplitsSnapshots` | Its client requests a depth. It counts the datagrams that the payloads do not explain, in a world of 18,000 objects in place of 12,000 | The payload now grows with the loss, so the plain count would not isolate parity. At a small depth the former world's snapshots have too few datagrams to need parity in every tick: the count was 0.70 against a limit of 0.98. The limits are unchanged. |

# Review of the tests that the work on the codec, pacing and frames has changed

An independent, model-run review read each change to an existing test or checker rule since 9f4e6aed. No scenario has changed.
All figures are simulated.

## Two pacing tests were weakened in db0dea47

| Test | Objection | Seeds that pass, 9f4e6aed | With the changes | Repair |
| --- | --- | --- | --- | --- |
| `LowRateLinkGetsSmallerSnapshotsAndNoQueueUntilItsRateRises` | Five seeds needed 50 snapshots per second instead of 59, and seed 1 had lost its bound on the bytes. | Rate: 197 of 200. Bytes: 169. | Rate: 197. Bytes: 153. | Every seed needs 59. The bound on the bytes is for seed 1 and for the sum. |
| `LinkTooSlowForTwentySnapshotsIsReportedAndStillGetsViews` | It needed its 1,500 ms in only 3 of 20 seeds. | 206 of 400 | 160, and 179 after the repair | It remains. `ThinLinkThatBecomesTooSlowGetsViews` asserts the bound for each seed from 1, and is expected to fail. |

The first change hid no regression. The wide link carries 5% fewer bytes, and the client gets as many views: 159.2 in 3 s against 159.1. The
bytes depend on the depth that the client requests. If only the second link's seed varies, as in the test, the bound on them held for 100 of 100
seeds and now holds for 32. So it remains sensitive to any change of a snapshot's size.

The second test did depend on its seed, but its weak form hid a later regression: 3c8d1f07 lowered the passing seeds from 238 to 173 of 480.
[A lower threshold](../bugs/marginal-link.md) undoes most of that, and keeps that commit's gain. A share of 45% remains, against 52% at 9f4e6aed.
Its cause was not found, and 20 seeds cannot detect a difference of that size. A demand for 5 of 20 seeds was tried and dropped: it reaches seed 7,
whose link is not reported as too slow. That happens in 5 of 400 seeds, against 1 with the higher threshold and 9 at 9f4e6aed.

## Accepted changes

| Test or rule | Change | Verdict |
| --- | --- | --- |
| `ViewsStayExactWhenAFieldChangesBetweenChainedAndDirect` | The largest quiet snapshot must be below 400 bytes instead of above. | The old bound required the resend that was a bug, as evidence of the change to chained. Two new assertions read the division itself. Workload and exactness checks are unchanged. |
| `FailoverOfASmallDeterministicGameWaitsForNoRestore` | It must now pass, and the simulated game has a clock. | Costs and bound are unchanged. The clock only marks a tick as timed; the game's 57 us are still charged, and count as its own time. The test does not cover a real process's clock. |
| `VarintWordTest` | The assertions on `load_varint` are deleted. | So is the function, with its only two callers. `FrameTest.EveryTruncationIsRejected` remains. |
| `StoredFramesTest` | New, with `frames-v3.bin`. | A build of 746c1906 reproduces the checkpoint and all 60 frames byte for byte from their 354 inputs. The test applies and simulates each frame, which verifies its state hash. |
| `AbortFrameTest`, `PeerPartitionTest`, `SavedTickOnFiveNodesTest` | They expect the new reason `kMatchFailed`. | Each still expects one exact reason. The checker's rule for `kMatchAborted` has lost a waiver. |
| `LostAcknowledgementTest` | Two tests acknowledge in the store instead of through the API. | The API now tells the holders, so the old set-up no longer loses the acknowledgement. The assertions are unchanged, and `AcknowledgementSurvivesARestoreRightAfterItsResponse` covers the API. |
| `LossWithinAChainCostsNoEventAndLittleTime` | It expects deferred instead of undecodable snapshots. | None may be undecodable. A snapshot whose baseline was lost now counts as deferred, and one whose baseline was evicted is still an error. With the former count, no other test of the sessions changes its outcome. |
| Five other tests of known issues | They must now pass. | Workloads and bounds are unchanged. |
| `TaskSelectorTest`, `EventSenderTest`, `CodecPropertyTest`, `WideArithmeticTest` | New parameters and cases. | Every case of 9f4e6aed remains. |
| The checker | An undecodable snapshot fails a run. | Stricter, and without a waiver. |

## Long transfers and marginal links

An independent, model-run review read the tests that 1c02780c changed. None is weaker.

| Test | Verdict |
| --- | --- |
| `ViewThatThePathCannotCarryEndsTheSession`, now `LargeViewArrivesOnAPathWithASmallMtu` | The same view on the same path must now arrive. `ViewAboveThePayloadLimitEndsTheSession` still requires `view_too_large`. |
| `SlowSnapshotIsCompletedOnItsPath` | Stricter: every shard must take one path, not only each first shard. |
| `LinkTooSlowForTwentySnapshotsIsReportedAndStillGetsViews` | Stricter: 25 of 40 seeds instead of 3 of 20. |
| `SnapshotOfSeveralBlocksArrivesThroughAQueueOfOneDatagram`, `LargeViewArrivesThroughAShortQueue` | Renamed, with the same workloads and bounds. The second must now pass. |
| `ShardsAreAsFewAndAsEvenAsPossible` | It checks both sides of the shard limit as before, and of the new payload limit. |

That commit had no test for clients at a low frame rate. `LowFrameRateDoesNotSlowALevelLoadOrTheLaterViews` now covers them. The review also found
[a regression with two thin paths](../bugs/endless-transfer-restarts.md).

It judged two claims that no design avoids a known issue:

- `ClientFindsItsMatchAfterEveryMachineThatItKnowsHasFailed`: **agreed.** The client has no live address, and a NAT drops what an unknown machine sends
  first. More addresses, or a DNS name in the token, make the case rarer but only move the dependency. A new token is the remedy.
- `ViewStaysWithin100MillisecondsWhenThePathShrinks`: **not agreed; it is a trade-off.** No sender can react in less than a round trip, but it need not
  react. Datagrams of at most 1,200 bytes avoid the test's case, for [12% more datagrams](../path-mtu.md#gain). A cheaper design would send one snapshot in
  every 80 ms against the acknowledged view, in shards of the smallest size. That was not built or measured.

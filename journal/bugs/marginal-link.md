# Open: views stall on a lossy link that barely carries the world's changes

**Found by** a change of one bit per input, which made `LinkTooSlowForTwentySnapshotsIsReportedAndStillGetsViews` fail. The
first guess, that the client's new clock rate estimator took the queue for drift, was wrong: its rate stayed 1.

**Cause.** The test's link carries 14 kB/s with 10% loss, and the world's changes alone take about 10 kB/s. A lost delta
makes the next one larger. After a few losses the baseline has left the history, and each full snapshot takes 2 s and fails
more often than a delta. The test's limit of 1,500 ms holds for its seed, but for only 11 of 40.

**Attempts**, all simulated with 40 link seeds. Each rule applied only while the link was reported as too slow, except the first two.

| Rule | Seeds within 1,500 ms, 10% outages | Worst age in s | Seeds, 5% uniform loss |
| --- | --- | --- | --- |
| None | 11 | 8.5 | 33 |
| Count shard gaps of up to 200 ms for the burst rate | 13 | 11.3 | not run |
| Never classify the link as stalling | 11 | 9.0 | not run |
| Use the whole rate, and no minimum of parity | 20 | 7.4 | 29 |
| Also always chain | 24 | 6.4 | 26 |
| Instead send each delta in one burst | 22 | 7.0 | 22 |

No rule was kept: each gain with outages was a loss with uniform loss. With a queue of 250 ms instead of 1,000, which
holds two datagrams, no seed was within the limit under any rule, and the worst got no view for 15 s.

**A second cause, fixed.** After the link had slowed down, the long-term rate took up to 9 s to follow. Meanwhile the minimum snapshot rate
forced snapshots of 5 to 9 kB into a queue of 500 ms. A drop that lasts a second now replaces that rate
(`SendBudgetTest.LongTermRateOutlastsOnlyADropOfUpToOneSecond`). All simulated, with 48 seeds that were not tuned on:

| Change | Seeds within 1,500 ms | Typical median age in ms |
| --- | --- | --- |
| Before, without the [backlog of deltas](../baselines.md) | 10 | 1,047 |
| With the backlog | 7 | 680 |
| **And the long-term rate follows a drop of a second** | 29 | 582 |
| Instead, a harmonic mean as the long-term rate | 30, but a drop of 800 ms left 19 snapshots in a second | 546 |
| That, and every snapshot goes through the backlog while the link is too slow | 36, but a link that had recovered stayed too slow | 265 |

Starting the backlog after any snapshot that takes 250 ms gained nothing, and deltas of one shard made it worse. The worst seed still has
no view for 13 s: once a full snapshot is needed, it takes 2 s, can fail, and leaves a backlog that such a link barely reduces.

That rule at first applied below 75% of the long-term rate, which [a review](../test-changes/codec-and-pacing.md) found to harm a smaller drop.
It now applies below 40% (`SendBudgetTest.LongTermRateFollowsADropToHalfGradually`). Simulated seeds within 1,500 ms, after a drop to
115 kbit/s. The share was chosen with other seeds, and no other was tried:

| Rate before the drop | Seeds | 9f4e6aed | Below 75% | **Below 40%** |
| --- | --- | --- | --- | --- |
| 160 kbit/s | 200 | | 52 | 52 |
| 230 kbit/s | 400 | 206 | 160 | 179 |
| 300 kbit/s | 200 | | 85 | 111 |
| 450 kbit/s | 200 | | 121 | 123 |
| A fast link | 400 | 71 | 191 | 192 |

**Each change once.** Repeats do not fit such a link, so it now stays in the backlog, which starts from the acknowledged view and resends only
a lost delta. The earlier attempt never left that mode, because a delta of one shard gives no burst rate. Each delta now has two shards, and its
size predicts that of a normal snapshot. Simulated, with 200 seeds that were not tuned on, after a drop to 115 kbit/s:

| Rate before the drop | Version | Seeds within 1,500 ms | Median of the largest age, ms | Worst age, s | Median time to 20 views/s after the link's recovery, s |
| --- | --- | --- | --- | --- | --- |
| 230 kbit/s | 1418bb65 | 102 | 1,485 | 8.3 | 2.0 |
| 230 kbit/s | **Each change once** | 157 | 833 | 9.6 | 3.7 |
| A fast link | 1418bb65 | 124 | 1,357 | 10.4 | 1.2 |
| A fast link | **Each change once** | 169 | 894 | 6.1 | 2.2 |

The last column is the cost. These variants were dropped:

| Variant | Result |
| --- | --- |
| Deltas of one shard | 28 of 40 seeds |
| That, without parity | 11 of 40 |
| Enter only by the mean snapshot size, also with a stale baseline | 49 of 80, against 69 |
| Enter with a stale baseline whatever the long-term rate is | The same seeds, but a drop of 800 ms left 15 snapshots in a second |
| No limit of 230 kbit/s | Arena clients at 400 kbit/s entered the mode after each failover |
| Count longer shard gaps for the burst rate | 53 and 53 of 60, against 52 and 51 |

**Open.** In the failing seed that was traced, the burst rate overstated the link twofold, so the baseline left the history before the mode began.

**Tests.** `SnapshotPacingTest.LinkTooSlowForTwentySnapshotsIsReportedAndStillGetsViews` needs 25 of 40 seeds, and
`MarginalLinkThatRecoversGetsTheMinimumRateAgain` checks the way back. For the open part, `LossyLinkThatBarelyCarriesTheChangesGetsViews` and `ThinLinkThatBecomesTooSlowGetsViews`, in `SnapshotPacingKnownIssueTest`.

# Ablations of the capacity code

[The capacity policy](capacity-policy.md) replaced its predecessors in one commit, so most mechanisms had no measurement of their own. Figures are simulated unless marked.

## The count of constants

The design counted 102 constants in 25 files and did not list them. The policy's entry counted 66, falling to 46. Both count `constexpr` definitions, in different sets of files:

| Files | 44952ff | Before this entry | After it |
| --- | --- | --- | --- |
| Cost model, policy, controller, demand, peer delay, prober and balancer, or their predecessors | 66 | 48 | 49 |
| Placement, machine traffic, match table, handover, commit pacer and event hold | 40 | 40 | 43 |
| Total | 106 | 88 | 92 |

The total of 106 is the nearest that I could get to the design's 102, and 48 is two more than the entry's 46. **The goal of half is missed:** the narrow count is at 74%, and the wide one at 87%.
Three constants were deleted here, while the pacing of creations and other work of the same release added seven.

## Overload with a fault

The sweep's overloaded seeds now start cold half of the time, and 70% of those with three or more machines have a fault of one machine. In 706 such seeds, which still included two machines and faults of several, 11 failed.

| Cause | Seeds | Change |
| --- | --- | --- |
| A restarted worker assumed the default cost of a snapshot, looked empty, and attracted most of a burst | 5 | Its first probes fetch the cost from its peers. Taking it from every answer made idle workers count their empty seats, and decline primaries. |
| A worker below the minimum rate waited for a handover of under 50 ms, which a round trip of 29 ms never allows | 1 | It hands over at once. |
| Two machines, or a burst just after all machines have restarted | 2 | None. No reserve covers these, and the sweep leaves them out. |
| A few clients with 17 to 19 snapshots in a second, mostly new spectators | 3 | None. |

## Method

Each variant turned one mechanism off, and ran a set of seeds and the tests of its area. The scenario files were not run for each variant.
The simulator has no CPU steal and no noise in its costs, so a mechanism that real processes called for stays even without a simulated gain.

## Slow machines and handovers

1,500 seeds with a slow or throttled machine: 3 failed, with 737 primary changes and a mean view lag of 45.0 ms.

| Without | Failed | Changes | Lag, ms | Tests of behaviour that fail | Outcome |
| --- | --- | --- | --- | --- | --- |
| Frames as samples of slowness | 3 | 731 | 45.3 | Its own | **Deleted** |
| No decrease of the score during a queue | 4 | 732 | 44.9 | | **Deleted** |
| `kRecoveredScore` | 3 | 736 | 45.0 | | **Deleted** |
| `kScoreLifetime`, using `kMemoryDuration` | 3 | 737 | 45.0 | | **Deleted** |
| Accepting a repeated offer | 3 | 737 | 45.0 | | **Deleted** |
| `kMaxUnreplicatedTimeWhileProbed` | 2 | 737 | 44.9 | | **Deleted** |
| `kMinWindowSampleCount` | 1 | 740 | 44.1 | | Deleted in afe4598, and restored: healthy standbys were removed |
| Yielding to a candidate | 3 | 737 | 45.0 | | Deleted in 89c5575, and restored: a stall of 7.7 s with large frames |
| Frequent probes under suspicion | 16 | 661 | 51.7 | 2 | Kept |
| Lost probes as samples | 7 | 735 | 48.4 | | Kept |
| The early sign of a queue | 5 | 733 | 48.0 | 1 | Kept |
| `kMinWindowDuration` | 5 | 734 | 48.0 | 4 or more | Kept |
| The mean of the peers' latency | 5 | 755 | 44.6 | 1 | Kept |
| The peers' last latency | 3 | 747 | 44.9 | 1 | Kept |
| Another successor than the requested one | 4 | 737 | 45.1 | | Kept; p99 lag 89.5 against 87.2 ms |
| Halving the score at a handover | 3 | 737 | 45.0 | 2 | Kept |
| `kMaxQueueDuration` | 3 | 742 | 45.0 | 1 | Kept |
| Subtracting the worker's own task | 4 | 738 | 44.9 | 1 | Kept |
| `kSlownessMemory` | 3 | 739 | 45.0 | 1 | Kept |
| The lower rate in a queue; the growing hold | 3; 3 | 737 | 44.9; 45.0 | 1; 1 | Kept for [real machines](machine-congestion.md) |
| Not removing a silent standby in a queue | 2 | 737 | 44.6 | | Kept; it [cut removals](peer-delay.md), which this set does not count |

The two restored rows show the limit of the method: 1,500 seeds did not reveal either loss, and 4,000 did.

On 2,500 seeds of the whole sweep, no variant of the handover failed one. Without `kLoadSpreadPermille`, `kMaxDeferral` or `kProbeGraceAfterPromotion`, their tests fail, and the last two add 19 and 12 primary changes.

## Load

71 overloaded seeds: none failed, with 140 primary changes and 35.4 snapshots/s. The set is small, and has no heavy ticks, so it shows only large effects. Nothing was deleted on its evidence.

| Without | Changes | Snapshots/s | Other effect |
| --- | --- | --- | --- |
| `kMaxIgnoredLoad` | 154 | 35.2 | One seed and five or more tests fail |
| Counting standbys of one machine twice | 136 | 35.1 | `FullClusterTest` fails |
| `kOwnTrafficWeight` | 140 | 35.1 | |
| The pause before asking a worker that has declined | 140 | 35.2 | |
| `kMeasurementTime` | 147 | 35.3 | The only idle worker is overloaded |
| `kHighLoadDelay` | 144 | 35.4 | |
| `kMinHandoverGain` | 145 | 35.5 | |
| `kHighLoadEnd` | 143 | 35.3 | |
| The peers' cost of a snapshot | 140 | 35.4 | Its test fails |
| The quadratic ramp | 127 | 36.4 | It was chosen for noise on real processes |
| `kAcceptCooldown` | 140 | 35.4 | It was restored for the handovers of a real `peak_failover` |
| `kMaxNewWorkLoad`, using `kMaxSeatLoad` | 139 | 35.4 | 12 fewer matches and 13 more joins are refused |
| `kMinReserve`; `kMinRampWidth`; `kSeatReservationDuration`; the handover inside the ramp | 140 | 35.4 | None. They need noise, cheap snapshots or late joins. |
| `kHandoverLoad`, using `kFullLoad`; `kSlowMachineScore`, using `kLastResortScore`; promotions in the placement score | 137 to 141 | 35.4 | None. These are the next candidates, after a real `density` run. |

Not ablated: the cost model's quantiles, the reserve, the pacing of creations, the delay of a rise, the skipping in a backlog, the commit pacer and the event hold.

## Blame, on real processes

On a 32-core VM that other work kept busy, with `scenario run` and the default failure timeout.

| Case | Result |
| --- | --- |
| A standby of a full match is 20 ms slow half of the time | 59.9 snapshots/s and no primary change, in one run |
| Junk datagrams at either socket | No takeover (`JunkDatagramsTest`, whose failure timeout is 1 s). Under ASan, a flooded node was slow enough to hand over. |
| A `join_storm` of 700 two-player matches on three pinned nodes | **Missed.** About 285 were admitted. Five runs had 18, 3, 18, 1 and 2 primary changes, two had takeovers, and a third started one. In the runs that logged the cause, a match had been silent for over 100 ms while its worker's views were 400 to 700 ms late. |

The handovers in those runs went to a worker that was at the full rate for a moment, or were for a worker below the minimum rate. The runs precede the cooldown of a full worker.
Three runs on the final code had no completed takeover and 0, 0 and 1 handovers, but in the last one the stall rule started a takeover. Each still had about 100 client-seconds below 20 snapshots.
In the simulator, `BurstOfSmallMatchesChangesNoPrimary` and `EquallyOverloadedWorkersKeepTheirPrimaries` hold.

# A standby behind a long queue stayed listed

**Found by** [a run of 4,000 matches](../region-capacity.md#the-region). The stop of a primary's node aborted three matches, each of which had had a
standby on a starved machine for 38 to 46 s. A kick that timed out behind a lagging standby was a known issue without a test.

**Cause.** A primary had two signs of a bad standby, and a queue that grows slowly gives neither. Any acknowledgement ended a silence, however old
the message that it answered. And the standby judged its own lag by the newest tick that it had heard of, which had waited in the same queue.
With a delay of several seconds it did report a lag, but then stayed listed until a learner could displace it, which needs a worker with room.
A takeover needs an answer from every listed standby, so it took seconds, or ended in an abort once that machine fell silent.

The region's logs were not examined again, so it is not proven that its three matches took this path. It is the only path on which the simulator kept
all of a starved machine's standbys. The other suspects did not:

| Simulated, 40 matches on five nodes at a load of 0.94, 16 standbys on the starved node, seed 1 | Listed there after 20 s, before | After, with the first version of the fix |
| --- | --- | --- |
| Its delay grows to 1.5 s in 4 s | 16, and four matches then needed up to 3.5 s for a failover | 0, from 4 s on |
| It loses half of its input, and stalls for 10% of the time | 0, but one stayed for 15.6 s | 0; the last stayed for 5.7 s |
| It loses half of its input and output | 0 | 0 |

The seeding budget was no cause, because a silent standby is removed without a replacement.

**Fix.** The primary measures how long each receiver needs for a tick that is already replicated. After 600 ms it counts as lost, like a silent one, and is
removed at once. That adds no work to a busy cluster: the replacement still waits for the seeding budget. Time does not count while the primary is paused, has a local
queue or releases late, because its own link may then be the cause. An only standby never trails, since nothing is replicated without it.

**Real processes,** four nodes with one core each and one run per cell. A proxy's delay in front of one node grows to 1.5 s and stays there for 6 s.
Then it passes nothing, and another node is killed. These matches have three voters, so they became unresolved instead of aborted.

| Matches; load | Before | After |
| --- | --- | --- |
| 28; 0.4 | 14 standbys stayed, and 9 matches were lost | None stayed, all matches ran on, and no client was disconnected |
| 56; 0.77 | 28 standbys stayed, and 20 matches were lost | None stayed, and all stayed `running`. The two remaining workers had no room for all takeovers, so 14 of 112 clients timed out. This run had the fix's first version. |

**Cost.** A match whose standby trails has one standby until the replacement is ready. A sweep of 1,500 seeds had no new failure.

**What remains.** A match is still aborted if its primary fails and a listed standby then stays silent for 10 s. The other standby cannot know whether it has
every released tick, unless `failure_tolerance` is 2. A learner that trails by 250 to 600 ms was [left for later](learner-neither-listed-nor-dismissed.md).

**Tests.** `MatchSurvivesItsPrimaryAfterAStandbysQueueHasGrown`, `KickDoesNotWaitForAStandbyBehindALongQueue` and `StandbyWithAShortDelayStays`.

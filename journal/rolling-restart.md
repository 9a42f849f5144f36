# Rolling restarts, uncordon and the scaling signal

## Rolling restarts

A rolling restart from 0.3.0 to 0.4.0 aborted 12 of 12 matches. The last old nodes had no compatible node to drain to, and
exited at `drain_timeout_s`. Nodes of one build but different protocol versions also took each other for candidates.

| Option | Verdict |
| --- | --- |
| SIGTERM cordons | A spot machine would then die with its matches on it. |
| A drain never times out while it has replicas | A shutdown of the whole cluster would hang for the length of a match. |
| **A drain waits only while a node of another build or version is listed** | Chosen. The node record now has the protocol versions. |

Its cost: while a canary runs, a drain that lacks capacity also waits, for up to `upgrade_timeout_s`.

Real processes, six nodes on loopback with SQLite, 12 matches of 90 s without players, `drain_timeout_s = 8`, one run each. The new
program had the same build, and one patched version number. Each node was replaced with an empty disk.

| New program | `upgrade_timeout_s` | Matches | Exit statuses |
| --- | --- | --- | --- |
| Next replication version | 0, the old behaviour | 12 unresolved | 3 for the last two |
| Next replication version | 3600 | 12 ended | All 0; the fifth node waited 61 s |
| Next replication and peer datagram versions | 3600 | 12 ended | All 0; the fifth node waited 62 s |

The tests cover another build with real processes, and another version only in the node list. An upgrade that changes the store's
schema was not tried.

## Uncordon

An idle worker of a cordoned node reports that it has stopped, and that message can cross an uncordon. A message that reverses it
would leave a window in which a second cordon sees every worker as stopped. So the report carries the number of uncordons, and the
control plane ignores an old one.

## The scaling signal

Spare CPU time offered about 40 matches on a machine whose link is sized for 10. A measured rate per match is unknown on a new
node, and too low while matches fill, which is when an autoscaler needs it. So the link and the rate of a full match are settings,
and the measured traffic counts only if it is higher. The defaults give 11 slots.

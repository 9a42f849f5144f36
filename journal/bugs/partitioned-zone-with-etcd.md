# A partitioned zone that reached etcd took matches from healthy replicas

**Found by** an independent, model-run test that checked a record of clients' requests against the promises. 0.3.0 has the bug too.

**How it showed.** Six machines in three zones ran 18 matches. One zone lost the other zones and the clients, but not etcd.

- If the zone received nothing, its primaries replaced both healthy standbys with a spare on the zone's other machine.
- With `standby_count = 1` and a cut in both directions, its standbys deposed the primaries that were serving the players.

Five or six matches then stopped for the whole partition. If the zone lost etcd 0.5 s later, four were aborted.

**Cause.** An answer from etcd and a spare counted as proof that a replica is on the working side. A zone with two machines has both.

**Fix.** A replica [defers](../../docs/replication.md#partitioned-zones) a proposal that leaves the match in its own zone alone, until its worker
receives a datagram from a client, or for 1 s. No message is added, and no invariant depends on when a proposal is made. The clients of all
matches of the worker count, because a standby hears its own only a round trip after they have missed their snapshots.

**Cost.** In the simulator, with six machines and clients at a round trip of 100 ms:

| Failure | Longest gap before | After |
| --- | --- | --- |
| A machine of 1, 2 or 3 zones, or one of 2 or 3 zones; 12 matches with 1 or 2 standbys | 103 to 138 ms | The same |
| The primary of the cluster's only match, with 2 zones and 2 standbys | 102 to 132 ms | 233 to 236 ms |
| The same with 1 standby, or with 1 or 3 zones | 100 to 135 ms | The same |

A deferral that no client ends lasts for the whole second, or for 500 ms if none is expected. An only standby that receives nothing is
replaced after 420 ms, if it is in another zone and the spare is in the primary's.

**Failed attempt.** Matches without clients were first deferred for 1 s too. That slowed their recovery from the real loss of zones, and failed
`FleetPlacementTest.StandbysAreFoundAfterTheLossOfMostWorkers`.

**Still open.** A replica cannot tell these cases from a real failure of the others. Each has a test in `ZonePartitionKnownIssueTest`.

- Clients still reach the zone after it has lost its peers, and lose it later. Until then, it is a working side.
- The healthy replicas need longer than the deferral, as during an outage of etcd. An unbounded deferral would leave a match whose clients have failed with its
  primary without a primary.
- An only standby sends nothing but still receives, and its primary has not replaced it when it detects the stall. That standby hears both the
  primary and the clients, as it does if the primary receives nothing.
- The partition divides one zone, and the standby's worker leads no match with clients. Deferring there would add a client's round trip to the
  ordinary failovers of a lightly loaded cluster.
- The cluster has two zones, and the worker has no clients. Both sides then observe the same.

**Tests.** `ZonePartitionTest`. `ZoneFailoverTest` checks that the real loss of a zone is not deferred.

# A node with other cluster keys

**Problem.** Such a node registered, reported ready and logged nothing. It cannot authenticate any peer, so to each
side the other looks dead. Placement kept probing it, and two machines with the same wrong keys were each other's
witness that the replicas of every match were unreachable.

Only the last option was built.

| Option | Why not |
| --- | --- |
| A fingerprint of the keys in etcd, written by the first node | If the wrong node starts first, it locks all others out. New keys for the whole cluster need a manual step. |
| A fingerprint in each worker record | Release 4486df6 skips records with further fields, so it could not hand its results over in a rollout. Records of dead nodes would vote. |
| Not ready while no peer answers | The first node after a power loss would never be ready. |
| Count forged datagrams | An idle node gets none, and anyone on the network could take a node out. |
| Probe up to 8 nodes, each of which answers or rejects; the minority withdraws | Chosen. |

A rejection cannot be authenticated, so it counts only for a probe that got no answer, and is shorter than the datagram
that caused it. A check runs after the first registration, after a reload, and at most every 2 s while forged datagrams
arrive. In a tie both sides log the error and stay ready: at the start of a cluster, the next node decides.

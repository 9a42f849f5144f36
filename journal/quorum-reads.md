# A quorum read before every answer

Model-written. A tick needs two replicas, but a record needs three of five voters. So a primary and one standby can release ticks
while the other three abort the match, and that primary told the backend `running` after it had been told `aborted`.

The first remedy was a clock. The primary answered without the voters until a quorum of them had been silent for 5 s, half the
timeout of an abort for silence. It failed in three ways, which `peer_partition_test.cpp` reproduces:

- An abort that the backend requests waits for no timeout.
- The 10 s count from the last release, and the 5 s counted released ticks. A match that had stalled before the partition had less than 5 s left.
- Voters that were proven gone did not count as silent, but they may have aborted the match before they restarted.

## Options

| Option | Result |
| --- | --- |
| Make a requested abort wait for the 10 s too. | Not built. It leaves the other two cases, and safety still rests on clock rates. |
| Decide an abort only after sealing every standby, so that no release is possible. | Not built. A match whose primary and one standby have died could then never be aborted, and that is the usual abort. |
| A lease from a quorum | Not built. Each abort would wait for the lease, and safety would rest on clock rates. |
| **Read from a quorum after each request has arrived.** | Chosen. It deletes the fast path, the 5 s rule and the confirmation by a released tick. `model/ballots.pml` already checks that no read succeeds after a decision. |

Commands and kicks needed no change: the router asks the primary for the status before it sends one.

## Cost

Simulated, with five nodes, and 1,000 consecutive requests per cell that go to the nodes in turn. No request failed.
The 5 s rule is in d96e083e, and 09df81b1 removes it.

| Round trip and loss between nodes | Token, p50 and p99: 5 s rule | Quorum read | Command: 5 s rule | Quorum read |
| --- | --- | --- | --- | --- |
| 0.2 ms, none | 0.6, 0.6 ms | 0.9, 0.9 ms | 9.7, 9.9 ms | 9.7, 9.9 ms |
| 2 ms, 1% | 2.4, 22 ms | 4.5, 25 ms | 9.7, 43 ms | 9.7, 43 ms |
| 30 ms, 15% | 30, 121 ms | 61, 311 ms | 106, 361 ms | 143, 426 ms |

A read is four queries and four answers. The tokens of a match with 64 players thus cost as many datagrams as 2 s of its replication.

A primary without a quorum now refuses requests at once instead of after 5 s, and also if the missing voters have restarted. Such a
match could not publish its end anyway.

## What I had not expected

- The read's timeout of 150 ms now applied to every request, so a cluster with longer round trips would have answered none. The
  timeout follows `failure_timeout`.
- Tokens from a saturated worker take one more pass of its loop. That moved the joins of one overload test, and exposed
  [a late repetition of frames](bugs/superseded-snapshots.md).

# One standby or two

## Problem

A tick is released on the first acknowledgement. One standby is enough for safety, and the second
costs a third simulation, a third journal and a third machine. The question was what the second buys,
and so which is the default. Both are the same code, selected by `standby_count`.

## Measurement

Real processes on one AMD EPYC (Zen 5) VM: 4 nodes and etcd on 14 cores, while builds kept the other
18 busy. Matches have 64 players and the default arena. The link is clean, with a 40 ms round trip,
so that loss does not hide the server's tail. The two settings alternated, three times each. This was
before the tick path was tuned, so the CPU figures are high; only their ratio matters here.

Without faults, 4 matches for 8 s:

| standbys | view lag p99, ms | view lag p99.9, ms | event lag p99.9, ms | CPU per match tick, us |
| --- | --- | --- | --- | --- |
| 1 | 19.1, 19.3, 19.5 | 21.6, 26.9, 24.4 | 26.0, 32.3, 33.2 | 2,267, 2,653, 2,717 |
| 2 | 19.4, 18.9, 18.9 | 22.1, 23.0, 20.2 | 27.6, 35.4, 81.8 | 2,851, 2,557, 2,817 |

One match for 3 s, in which a standby's node is stopped:

| standbys | worst view lag, ms | event lag p99.9, ms | until the set is complete, ms |
| --- | --- | --- | --- |
| 1 | 133.9, 158.5, 138.9 | 64.5, 150.8, 129.6 | 121, 144, 124 |
| 2 | 20.1, 20.7, 20.7 | 10.8, 12.5, 16.1 | 139, 146, 131 |

## Reading

- **The stall decides it.** With one standby, every fault of that standby freezes all players for
  the failure timeout plus a seeding and a store write, and breaks the 100 ms bound. With two it is
  invisible. A match has as many faults of its one standby as of its primary, so one standby doubles
  the number of visible incidents. During an etcd outage that stall lasts for the whole outage.
- **The healthy tail differs little.** The expectation was that the faster of two would cut the tail
  clearly. The mean p99.9 fell from 24.3 to 21.8 ms, and the ranges overlap. The event tail did not
  improve, and had the worst run; all nodes share one disk here, so a third journal adds load and no
  independence.
- **CPU** rose by 8% in the mean, which is within the spread of the runs. Sending snapshots, which
  only the primary does, is most of the cost. A game with a heavier simulation pays more.

## Decision

Two is the default. `standby_count = 1` stays for games whose simulation dominates the cost and that
can accept a 150 ms stall.

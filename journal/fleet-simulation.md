# The time and memory of the fleet simulation

## Problem

`scenarios/fleet.toml` took 36 minutes and 21 GB, too long to iterate on.

## The profile

It is flat. A tick of a one-player match costs about 200 to 400 us, because each of its events runs on
a node whose state has left the caches. The largest entries were the event queue (8%), the look-up of
peers in a `std::map` (10%, now a hash table) and page faults (5 to 10%). Nothing in a node grows with
the fleet. Much of the 36 minutes was the collapse itself: matches that could not end kept running until
the drain's timeout.

## Steps

One run each, on an AMD EPYC (Zen 5) VM with 32 cores and a load average of 15 to 60, so the times are
rough. They leave out the time for which a run was suspended. All set
`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`, which by itself took a model of 200 nodes from 42 s to 32 s.

| | Elapsed, min | CPU, min | Memory, GB | Failover gap p50 / max, ms |
| --- | --- | --- | --- | --- |
| No collapse, one thread | about 13 | 13.3 | 10.2 | 998 / 1,361 |
| Eight threads, and cheaper takeovers | about 7 | 15.4 | 10.3 | 395 / 1,147 |
| The same, with a read before each removal | about 9 | 21.0 | 10.7 | 595 / 1,148 |

All three passed. The memory also fell through work on the codec and the client.

**Threads.** A datagram between nodes takes 0.5 ms, so the workers can run in parallel for that long, and
their effects are applied in order afterwards. The queue, the network, the disks and the bots stay on one
thread, which bounds the gain. At 500 nodes the threads lost: 77 s against 68 s. They are therefore used
from 2,000 workers on. The first version made all threads meet at a barrier, and on a busy machine it
needed 264 s for 221 s of CPU time; now a batch waits only for the threads that have claimed work.

**The real remedy was a model.** A twentieth of the fleet, with a store that is 20 times slower, takes
20 s. In the second of the zone loss it made 364 requests against 6,936 / 20 of the full run, and its
longest queue was 570 ms against 553 ms.

## With a list of nodes on every node

The file then exceeded 90 GB. I expected the lists to dominate, and they were only one of three parts. From heaptrack, with 1,600
nodes and 1,600 matches, after the change below (8.0 GB):

| Part | Size |
| --- | --- |
| A match | About 2.4 MB, of which 1.1 MB is reserved for the samples of its code tables, and mostly untouched |
| A node's peers: two ciphers, a replay window and a buffer for each of about 470 | 2.1 MB per node |
| The saved list | 0.17 kB per pair of nodes |

| Change | Result |
| --- | --- |
| Simulated nodes share equal records, the table is a sorted vector, and the announcer keeps no entry for an unconfirmed peer. | About 0.2 kB per pair instead of 0.8, by the sizes of the types. Not measured alone. |
| A change of load reuses the list's counts, and a witness search selects three nodes instead of sorting all. | No step on a tick thread exceeds linear time. Not measured alone. |
| A table reserves its samples only once it is busy. | Reverted: the encoder then allocates in its steady state. |
| 4,000 nodes, after the first two changes | `bad_alloc` at the limit of 50 GB, after 6.5 minutes |
| 1,000 nodes with four workers each | Passed in 22 minutes and 22 GB. The file now has this layout. |

## The quadratic part was in the real node

The list of nodes had been the suspect, but takes only 0.22 kB per pair: 167 bytes in the saved file, 41 in the table and 16 in the list. With 1,200 nodes and
100 matches, heaptrack found 1.4 of 2.2 GB in the peers' state, at 4.5 kB per peer. In an outage of the store, each node announces itself to 128 further
peers every 2 s until it has reached all, and a peer's state lived for a minute. With 4,000 nodes, that approaches 72 GB (calculated).

| 1,200 nodes and 20 matches, with the store down for 18 s; simulated, one run each | Peak memory, GB |
| --- | --- |
| Before | 3.84 |
| A link's peers share their datagram buffers. | 3.22 |
| An idle peer also expires after 2 s, which bounds a node's peers by its rate of calls. | 2.00 |

An expired peer costs two key derivations at its next message. Fewer announcements would have saved more, but they are the only way in which a restarted node
becomes known during an outage.

`fleet.toml` with 4,000 nodes, four per machine, and 1,000 matches now takes 10.7 GB and 9 CPU minutes. It had no violation. The lists are 3.6 GB of that
(calculated), and are the only large quadratic part left: each simulated disk holds its node's file. At about 2.5 MB per match, all 10,000 matches would need
about 33 GB (extrapolated, not run).

# The node directory, and placement by reported load

Each worker used to read a sample of 32 workers from etcd. In a larger cluster a sample could lack the only workers with room, or a zone
that had returned, and scans patched that. Four expected-to-fail tests showed what the scans still missed.

The figures are extrapolated for 4,000 nodes. None is measured, and only the chosen option was built.

| Option | Rows read per second | Verdict |
| --- | --- | --- |
| Every node reads the whole list each second | 16 million | Rejected |
| Incremental lists, with an exact load in a heartbeat every 4 s | 4 million | Rejected |
| Incremental lists, with four load levels, and intervals that grow with the square of the node count | 25,000 for loads, and 25,000 for full lists | Chosen |

The cost is that a load can be 640 s old at 4,000 nodes, and 40 s at 1,000. So it only orders the probes, and a worker admits by its own
measurements. The heartbeat interval grows so that the store gets at most 1,000 periodic cycles per second.

A node also sends its record to up to 128 peers. A restart during a store outage needs that anyway, and it makes a new node usable
before the next poll.

No code detects a restore. Within a run the higher sequence wins, and between runs the one that was alive later by the reader's clock.

An expired cost is kept for a burst with the same tick rate, capacity and parameters, and discarded otherwise. Always discarding it
would treat every burst of known costly matches as a cold start.

One guess was wrong: a node became ready as soon as its keys were corrected, and a test found it missing from its peers' lists. It now
waits for its announcement.

## Fewer heartbeats

The first limit was 1,000 cycles per second. Each is two replicated transactions, so 200 idle nodes cost PostgreSQL most of a core.
The limit is now 50, with an interval of at most 20 s, and a reconciliation is reported after two intervals. Loads were already older than that.

| Three servers under 200 idle nodes, real, alternating | % of a core |
| --- | --- |
| 1,000 cycles per second | 110 (the host withheld 403 s), 61, 71 |
| 50 cycles per second | 25, 27, 24 |

400 nodes took 44 to 50%, not the same as 200. The benchmark measures the first 3 s, which include the short intervals of nodes that
knew few peers; a later period was not measured. One transaction per cycle would halve the cost again. It was not built, because the
check for a duplicate name lies between the read and the write. The price of the longer interval is that a dead node is marked after
80 s instead of 10 s at 1,000 nodes, which only orders the probes.

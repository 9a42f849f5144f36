# The WebSocket gateway dropped the shards of a large view

**Found by** an independent, model-run test on real processes. Three players on lossless links of 3 Mbit/s entered a room of about 250 kB every 7 s.
They had gaps of 1.8 to 4.4 s, and 1 to 5 handovers in 32 s. Over UDP, the gaps were 0.5 s, without a handover.

**Cause.** A long transfer keeps TCP's window full. After 30 ms the gateway dropped its shards, often more than the parity could replace.

**Fix.** The later shards of a snapshot pass if its first has. The worker already [limits the bytes in flight](proxy-queue.md) to a relayed client.
In four runs, the longest gaps were 0.51 to 0.53 s, with about half the bytes.

**Open.** Each of those runs still had one handover. In the one that was examined, it came 0.7 s into the first large transfer. Probably the
acknowledgements of inputs wait behind the shards, so that the clients probe the standbys. Also passing the messages between two shards left a
handover in two of three runs, and was not kept. A smaller window at the worker was not tried.

**Test.** `BacklogDropsNoLaterShardOfASnapshotWhoseFirstHasPassed`. The handover needs a real TCP behind a shaped link, and has no test.

# The main job and its target

## The problem

A match has 64 players and about 2,000 moving objects at 60 ticks/s. Players lose 2 to 10% of their
datagrams, in bursts, at round trips of 40 to 200 ms. A region has 4,000 matches on 400 machines, so
each machine that fails takes ten matches and 640 players with it unless the matches can move.

## Which number to optimize

| Candidate | Why not, or why |
| --- | --- |
| Mean latency | Hides what players notice. The ideal sender's median is 14 ms under every loss model. |
| Raw view age at p99.9 | At a 200 ms round trip the path alone takes 100 ms, so it mostly measures the link. |
| Matches per core | Easy to raise by sending fewer or partial snapshots, which is the fault to avoid. |
| **View lag at p99.9** | View age minus the one-way delay. It moves with every stall, lost fragment and late tick. |

View lag at p99.9, at 10% burst loss on a loaded cluster, comes first. Matches per core and bytes per
player count only at loads where it holds.

An ideal sender, with one tiny datagram exactly at each tick, has a p99.9 view lag of 93 ms on the
default link (outages of 30 ms on average and 60 ms at most, 0 to 10 ms of jitter; modelled). A
snapshot of two datagrams has 97 ms. The bound is 100 ms, so scheduling, simulation, replication and
encoding share about 2 ms. Three decisions follow from that:

- Snapshots are encoded while the frame travels to the standbys, not after the acknowledgement.
- A worker's tasks are short and ordered by urgency, and the ticks of its matches are staggered.
- Nothing on the tick path waits for a disk. Only events do.

## The shape of the code

| Option | Judgement |
| --- | --- |
| Protocol code that owns sockets and clocks | Simplest at first, but a failover race could then be tested only by luck. |
| An async runtime with coroutines | Needs a second, deterministic runtime for tests, and hides allocations. |
| **State machines that take time and messages as arguments** | The simulator drives the production code, and a seed reproduces a failure. |

The unit of everything is the worker thread, not the node: a worker registers itself, is probed,
admits replicas and answers backend requests. The first sketch had a node-level directory and control
plane that handed matches to workers. It would have needed queues in both directions and a second
copy of the load figures. With workers as the unit, the runtime only moves bytes, and the simulator
has no threads to model.

Inputs are replicated, not state. A frame of 64 inputs is about one datagram, and a delta of the
world is several. The price is that games must be deterministic and are simulated three times.

The world is stored by column, with one pool per object type. The type of an object then follows
from its index and costs no bits on the wire, and the motion model, the change detection and the
radius rule are loops over contiguous integers. A client's view is the same class as the server's
world, so one `apply_input` function serves both.

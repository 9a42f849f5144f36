# A whole region on separate machines

One machine with 32 cores carries about 40 full matches and their bots. These questions need more machines.

1. **Do 4,000 full matches with 256,000 players run on 400 worker cores,** while 6.7 matches end and start per second, and one machine, ten
   machines and the database's primary fail? Where does the time go, and why are the slowest machines the slowest? A tenth of the size
   comes first. The smallest cluster for the whole has 206 machines with 8 cores: a machine has two workers, and its other cores run the bots.
2. **Does p99.9 view lag hold 100 ms on separate, shared VMs through a kill at full load,** compared with 0.4.0 on the same VMs? That needs
   12 servers, and 20 machines for their bots.
3. **Does the loss of one of three zones, with the store down, keep the gap within 300 ms at p99 for 200 nodes?** On one machine the nodes
   share 32 cores, and the gap was 0.7 to 6 s. That needs 200 machines with 2 cores, and small matches.
4. **Do the periodic reports of 200 nodes and 4,000 matches queue on the store's row locks?** Loopback hides it, because a commit is too short
   there. The third question's cluster can compare the two versions.

The VMs' network cannot carry the players' 140 Gbit/s. So for the first question each machine's bots play the matches of its own node, through
the creation field `preferred_node`.

## Method

All figures are from real processes on VMs of shared hosts. Software tunnels join the VMs and use their cores. A machine has 8 cores and one node.
Three further machines run PostgreSQL with quorum commit. 95% of the bots are light, and views are verified for one match in ten. Every input and
event is compared with the journals of the match's primaries, so the second copy of an event is not checked.

The matches start within 20 s, and the measured 45 s start after 35 s. A twentieth of the matches (at full size) last 30 s and are replaced, which is
the region's rate of ends. After 10 s one node is stopped with SIGSTOP, after 20 s a group of one zone, and after 32 s the database's primary, whose standby is
promoted 3 s later. Those nodes have half the workers, so that their tunnel can carry their bots' traffic afterwards.

Each machine samples `/proc/stat`, each thread's `stat` and `schedstat`, and the node's metrics. Shares of time are from the 9 s before the first fault.

The short matches are left out of the lag figures. A bot goes on sampling from a match's last tick until it learns of the end, which gave them
213 ms at p99.9 on an idle cluster, against 98 ms for the others.

## The rehearsal at a tenth, before this release's speed work

22 machines with 40 workers, at caf28467. One run each. Three nodes were stopped.

| | 400 matches | 200 matches | Limit |
| --- | --- | --- | --- |
| View lag p50 / p99 / p99.9, ms | 116 / 4,048 / 6,105 | 24 / 484 / 1,289 | 14 / 70 / 93, the ideal sender through the same losses |
| Its p99.9 on the best, median, 90% and last machine, ms | 1,710 / 3,554 / 4,450 / 6,326 | 108 / 788 / 1,441 / 1,859 | 93 |
| Snapshots per second | 21.6 | 54.2 | 60 |
| CPU of a worker per match tick, user + system, us | 628 + 325 | 977 + 619 | 790 in all, [the stages' floors](../docs/capacity.md#stages-and-their-floors) |
| Machines: user; system and interrupts; disk; withheld by the host; idle, % | 24; 26; 1; 13; 36 | 19; 21; 1; 11; 48 | |
| Cores that the host withheld from the median, 90% and last machine | 0.6 / 2.7 / 3.6 | 0.3 / 2.7 / 4.3 | 0 |
| Changes of primary; those that the stopped nodes explain | 482; about 30 | 207; about 15 | |
| Violations; aborts | 0; 0 | 0; 0 | |

**The region collapsed, although a third of the machines' time was idle.** The wrong guess had been that the tunnels or the bots would be the limit.

- A saturated worker was busy 98% of the time, but on a core only 63%. It waited 16% in the run queue, and the game's process took 5%.
- At a third of the snapshots, a match tick still cost 60% as much. So load control could not save a worker, and ticks fell seconds behind.
- The last machines were not those that lost the most CPU time. Those gave their matches away. The last were the receivers, which were filled until their
  own host stalled them.
- A request to the store took 131 to 338 ms on average, with PostgreSQL at a fifth of a core.

## The rehearsal again

At e543e6ef, with a faster encoder, [games that wake on their worker's core](game-round-trip.md), and load control that follows the ticks' backlog. The
nodes now had `nice -5`, and the bots five of the cores. These VMs were slower, and lost 18 and 24% of their time, so the runs compare only roughly.

| | 400 matches | 200 matches |
| --- | --- | --- |
| Mean delay of a tick's start after the first fault, ms; before these changes | 52; 206 | 2.4; 15 |
| View lag p50 / p99 / p99.9, ms | 55 / 7,633 / 15,470 | 27 / 508 / 3,214 |
| Its p99.9 on the median machine, ms; before | 1,552; 3,554 | 191; 788 |
| A saturated worker's time on a core; before | 78%; 63% | |

The median machine gained, and the tail got worse. One machine lost 5.5 of its 8 cores, and its tunnel dropped a million packets of its own bots.

## The full size

206 machines and 400 workers at ac452dcd, one run. `docs/scale.md` has the players' figures. The figures here are from the 200 machines that reported.

**How long it took.** The job runs in real time, so its duration is the lag of a view and the CPU time of a tick.

| | Measured | Limit | How the limit is counted |
| --- | --- | --- | --- |
| View lag of the typical frame; of the slowest 1% | 33 ms; 210 ms | 14 ms; 70 ms | A sender without cost, through the same outages |
| CPU time of the node per match tick | 1,330 us at 41 snapshots/s | 790 us at 60 | The sum of [the stages' floors](../docs/capacity.md#stages-and-their-floors) with sockets |
| Workers for 60 snapshots/s | Over 800, extrapolated | 190 | 4,000 x 60 ticks x 790 us |

| Phase | Half of the machines | 90% | The last | Limit |
| --- | --- | --- | --- | --- |
| The node is ready, s | 0.5 | 0.9 | 1.1 | |
| 85% of its players have joined, s | 17 | 20 | 71; eight never kept that many | 17, the schedule of the creations |
| Play: view lag p99.9 of its bots, ms | 190 | 488 | 50,350 | 93 |
| Failover: the longest gap of a stopped node's bots, ms | 519 | 635 | 15,900 | About 120: the timeout, a tick and one outage |
| Its matches have ended, s | 1.8 | 2.1 | 12.6 | About 0.2, one round trip of a player |

| Where the time went, before the first fault | Share of the machines | Share of the workers |
| --- | --- | --- |
| Computing | 31%, of which the bots have 18 | 42% |
| Sending and receiving, and other kernel work | 32%, of which the bots have 10 and the tunnels 4 | 30% |
| Waiting for the disk | 1% | None; the journal has its own thread |
| Waiting for a core: withheld by the host; in the run queue | 10% | 16%, of which the game's process runs for 6 |
| Idle | 27% | 7%, and 5% are not accounted for |

A tick started 4.0 ms late on average, a standby had it after 9.7 ms, and an fsync took 2.5 ms.

| Machines by their view lag; medians | Lag p99.9, ms | Cores withheld | Packets that the tunnel dropped | Changes of primary |
| --- | --- | --- | --- | --- |
| The better half | 157 | 0.3 | 5 | 2 |
| Up to 90% | 272 | 0.9 | 5 | 5 |
| The last tenth | 763 | 1.4 | 1,581 | 21 |

**Up to the 90%, the workers were busy.** The last machines were slower ones. Their bots run on them, so a move cannot help those players as it would
help real ones. The nodes moved those matches all the same: 1,936 of 2,593 handovers were for clients that did not hear their primary, and the worst
machine's matches moved 253 times. Two bot processes, probably its own, had 1,122 of the 1,127 disconnects.

The checker reported one journal as corrupt. That was a copy which the worst machine had downloaded with a timeout of 90 s, so it was probably cut off. Other
machines reported no such error. Five machines had not finished their downloads in time, and the script of a sixth failed.

**What stands in the way.** Twice the limit would be 1,580 us and 380 workers at the full rate. A tick takes 1,722 us on a quiet machine, and about 2,400 on
these VMs. The encoder is the largest part above its floor, and [its remaining options](chunk-stream-speed.md) gain 20 to 55 us each. The kernel's part is at the
floor of sockets, so only AF_XDP on a real NIC lowers it. The tail needs hosts that do not stall, and a limit on moves that do not help.

## The store's locks

At full size a request to the store took 2.1 s on average, with PostgreSQL at 0.6 cores. [Fewer round trips](sql-store.md#round-trips-under-locks) had not
helped. Each node refreshes about 100 matches every 4 s, and two nodes share a match with a probability of 87%. So nearly any two batches waited for each
other's commit. The refresh now skips locked rows.

| 200 VMs with 2 cores, 4,000 small matches; one run each | Mean request in the first 14 s, ms | In the next 2 s | Failed requests |
| --- | --- | --- | --- |
| ac452dcd | 882 | 2,350 | 1,541 |
| With `SKIP LOCKED` | 319 | 558 | 947 |

That is a gain, but no clean answer. A wrong guess: that 2 cores would carry 20 small matches and the tunnel. The VMs were saturated, and over 10,000
changes of members took locks of their own. With 800 matches, a request takes 13 to 25 ms.

## The other questions

`docs/scale.md` has the comparison with 0.4.0, at db269fbb, and the loss of a zone, at eb705946. A first attempt at the latter, on the large cluster, gave no
result: one machine's script had failed, and the others waited for it. That wasted 120 core-hours. All runs here took 505.

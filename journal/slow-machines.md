# Machines that are slow but alive

## Problem

On real VMs, a server that loses cores to its host answers every heartbeat, and keeps its matches. In one run of 12 servers, such a machine had 92% of
the frames with over 110 ms of lag. Its first standby acknowledged after 7.7 ms at the median and 35 ms at p99, where the others needed 3 to 6 and 8 to 20.
Load control sees only CPU time. [Queues in a server's own network](machine-congestion.md) lists the runs.

## The signal

| Option | Verdict |
| --- | --- |
| Steal time, or the drop counters of the device | Not built. Each misses the other's cause: the worst servers often had no steal. Neither exists in the simulator. |
| The time from a tick to its first acknowledgement | Free and exact, but a worker that has shed its primaries has no samples, would look healthy, and would get them back. It drives the congestion controller instead. |
| The queueing delay of a match's clients | Not built. Thin links look the same, and no handover helps them. |
| Probes of two peers, timed from their scheduled start to the first answer | Chosen. On the real servers, their median was within about 1 ms of that of the acknowledgements. |

An answer carries the peer's own latest sample, so the comparison needs no fleet-wide state, and a network that is slow everywhere moves nothing. Time spent in
the game's simulation is subtracted from a worker's own evidence but not from what it reports, so unequal load makes neither side look slow.

A cumulative sum decides: each sample adds its relative excess over a limit, at most 3, and 20 is slow. One pause therefore counts little, however long.
A handover halves the sum, so a machine that recovers keeps its other matches. The [balancer](load-balancing.md) does the rest.

## Wrong first versions

| Version | Failure | Change |
| --- | --- | --- |
| Fixed intervals of 197 and 37 ms | Rounds locked to the phase of a periodic stall of 30 ms in 50, and missed it | Random intervals |
| A limit of the peers' latency plus 3 ms, or plus half if that is more, over 16 samples | One false alarm in 11,500 samples at 10% loss everywhere with one peer. It also marked 15 of 50 real servers at some time in 24 s | 1.5 times the latency plus 3 ms, over 32 samples |

A round costs about six wake-ups, so it runs five times a second, and six times as often only while there is evidence.

## Gain

At 50 servers on the same VMs, one run each, the p99.9 view lag above the ideal sender's fell from 224 to 65 ms with 69 handovers. With the first congestion
controller, it was 78 ms without them and 38 with, but that run had only four handovers, so most of this difference is the hosts' variation.
A handover's gap was 66 ms at the median. As after any primary change, `tickwire bots` leaves its clients out of the lag figures for 2 s. Kills and handovers
together excluded 0.3 to 0.7% of client time in the final runs.

## Left open

- A standby on a slow machine is not replaced, because the other one acknowledges first. New replicas and takeovers avoid the machine.
- Each worker decides alone, so a machine with four workers may shed four matches at once.

# Capacity against 0.4.0, and the region again

## Problem

A match tick cost 6 to 30% more than in 0.4.0, depending on the host, and [the last region](region.md) gave 36 snapshots/s and 1,127 disconnects. The
targets were 0.4.0's CPU time, 100 ms of view lag with no client excluded, 59.5 snapshots/s at 10 matches per core and 57 at 12, and a region at 59.

The question for separate machines: do 4,000 full matches on 400 workers now get 59 snapshots/s without a disconnect, while matches end and start, and one
machine, ten machines and the database's primary fail? One machine carries about 40 matches with their bots. Six machines tested the scripts, 22 carried a
tenth of the region, and 206 the whole.

## Before and after, on one machine

Real processes: `peak_failover` for 15 s on otherwise idle family 25 VMs, alternately with 0.4.0. Each cell lists three runs. The two halves are from
different VMs, so compare each version with its own 0.4.0. The hosts withheld 206, 94 and 0.5 s from 0.4.0's rounds in the first half, and 131, 16 and 0.3 s from 9f4e6aed's.
In the second half they withheld at most 1.1 s.

| Per core | Figure | 0.4.0 | Before (9f4e6aed) | 0.4.0 | After (b804c677) | Target |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | us per match tick | 1,764, 1,614, 1,426 | 1,880, 1,805, 1,510 | 1,481, 1,430, 1,805 | 1,471, 1,451, 1,507 | 0.4.0's: met within the noise. 0.8 of it: missed |
| 8 | View lag p99.9, ms | 113, 106, 105 | 102.6, 102.4, 101.0 | 106, 105, 117 | 99.4, 99.3, 104.2 | 100: two of three |
| 8 | kbit/s | 653, 657, 661 | 556, 555, 557 | 661, 661, 620 | 552, 551, 545 | 565: met |
| 10 | Snapshots/s | 59.5, 59.3, 59.7 | 40.8, 54.2, 58.6 | 59.9, 59.3, 49.9 | 57.6, 59.6, 55.7 | 59.5: one of three |
| 10 | View lag p99.9, ms | 108, 111, 106 | 149, 117, 107 | 105, 110, 135 | 106.5, 99.9, 111.3 | 100: one of three |
| 12 | Snapshots/s | 49.8, 46.2, 57.2 | 27.6, 30.7, 51.6 | 57.1, 55.9, 56.6 | 53.2, 49.9, 53.5 | 57: missed by 4 |
| 12 | Tick start delay p99, ms | 5.8, 7.0, 3.3 | 63, 74, 12 | 3.6, 3.8, 3.5 | 3.0, 3.0, 3.0 | 6: met |

The large gaps of the first half came with CPU steal. On a quiet host 9f4e6aed was only 6% slower than 0.4.0, so the CPU gain is about that much.

After the later bug fixes, ba120e79 ran three more times without 0.4.0, while its host withheld 7.5, 4.3 and 1.0 s. At 8 per core it had 1,574, 1,551 and 1,474 us,
and a view lag of 100.1, 100.3 and 98.9 ms. At 10 it had 58.0, 59.3 and 59.6 snapshots/s, and 105.4, 101.2 and 100.4 ms. `docs/capacity.md` has its other worlds. The worst gaps to 0.4.0
there are `hard_motion` with 23%, 8 players with 13%, and a lightly loaded, unpinned cluster with 10%. Only that last comparison has the same bots on both sides, so
light bots may favour this version in the others.

| Stage | Gain, us per match tick | Each change alone |
| --- | --- | --- |
| The encoder's half per client | About 70 | [chunk-writer-speed.md](chunk-writer-speed.md) |
| Its shared half | About 55 | [shared-records.md](shared-records.md) |
| Frames, the game's process, replication and the journal | About 25 | [tick-outside-encoder.md](tick-outside-encoder.md) |
| Sessions | About 20 | [session-cost.md](session-cost.md) |
| The CPU time right after a failover | | [failover-lag.md](failover-lag.md) |
| Load control | | [overload-control.md](overload-control.md) |

These were measured in different ways on a busy Zen 5 VM, and overstate the sum: two clusters on one of its cores differed by 136 and 142 us of about 2,000,
before the last changes of the encoder.

## The region

Real processes on VMs of shared hosts, one run each, with the layout of [the earlier run](region.md#method). The node now had three cores to itself; with six machines
that had changed neither the rate nor the wait for a core. Each machine fetched all three logs of its matches, so the second copy of each event was checked too.

| | 9f4e6aed | 0cdb28c7 | 0cdb28c7 | A tenth, at 9271e1fb | The same |
| --- | --- | --- | --- | --- | --- |
| Matches; workers | 4,000; 400 | 4,000; 400 | 2,400; 400 | 400; 40 | 280; 40 |
| CPU time withheld, % | 18 | 16 | 18 | 11 | 8 |
| Snapshots/s | 17.7 | 23.4 | 52.1 | 41.0 | 56.8 |
| Disconnects | 32,483 | 17,967 | 0 | 6 | 0 |
| Refused joins; aborts; violations | 2,329; 0; 0 | 2; 3; 0 | 0; 0; 0 | | |
| Changes of primary | 13,554 | 4,202 | 2,573 | | 98 |
| View lag p99.9 of the median machine, ms | 2,063 | 474 | 169 | 170 | 107 |
| Mean delay of a tick's start, ms | 9.2 | 4.7 | 1.5 | 1.8 | 0.7 |
| Mean request to the store, ms | 224 | 93 | 43 | 63 | 70 |

The first three ran on the same VMs within eight minutes. **Both full runs are worse than the earlier 36 snapshots/s.** Those hosts withheld 10%, and starved one or two
machines. These starved about 30. The tenth did not hold either; the full size ran all the same, because only it shows the store and the moves at that scale.

### Where the time went

4,000 matches at 0cdb28c7. The job runs in real time, so its duration is the lag of a view and the CPU time of a tick.

| | Measured | Limit | How the limit is counted |
| --- | --- | --- | --- |
| View lag of the typical frame; of the slowest 1% | 46 ms; 24.5 s | 14 ms; 70 ms | A sender without cost, through the same outages |
| The same without the 57 machines whose tunnels dropped packets | 41 ms; 180 ms | | |
| CPU time of a node per match tick | 1,250 us at 28 snapshots/s; 1,690 at 52 with 2,400 matches | 790 us at 60 | [The stages' floors](../docs/capacity.md#stages-and-their-floors) with sockets |

| Phase | Half of the machines | 90% | The last | Limit |
| --- | --- | --- | --- | --- |
| The node is ready, s | 0.7 | 1.3 | 1.5 | |
| It has 85% of its share of the players, s | 20 | 24 | 44; 25 never had | About 19, the schedule of the creations |
| Play: view lag p99.9 of its bots, ms | 474 | 15,102 | 53,789 | 93 |
| Failover: the longest gap of a stopped node's bots, ms | 491 | 1,517 | 1,702 | About 120 |

| Before the first fault | Share of the machines | Share of the workers |
| --- | --- | --- |
| Computing | 31%, of which the bots have 18 | 41%, and 5% for the game's process |
| Sending and receiving, and other kernel work | 30%, of which the bots have 10 and the tunnels 5 | 24% |
| Waiting for the disk | 1% | None |
| Waiting for a core: withheld by the host; in the run queue | 16% | About 11% besides the game's time |
| Idle | 23% | 17% |

| Machines by their view lag; medians | Lag p99.9, ms | Snapshots/s | Cores withheld | Packets that the tunnel dropped | The bots' own delay p99.9, ms |
| --- | --- | --- | --- | --- | --- |
| The better half | 290 | 26 | 0.7 | 0 | 56 |
| Up to 90% | 1,076 | 25 | 1.4 | 127 | 111 |
| The last tenth | 33,632 | 7 | 3.3 | 563,000 | 184 |

**Up to the 90% the workers were busy, and the last machines were slower ones.** The starved machines gave their matches away, so three of the least starved
carried 24 to 34 primaries instead of 20, at a load of 0.9.

**The disconnects.** 17,775 were on 27 machines, each of whose tunnels dropped over 47,000 packets. Their matches had moved, and their bots could not. A real player would not
share the starved machine, so this is the test's network. The other 192 were in three aborted matches. Each had its primary on one of the ten stopped nodes, and a standby
on a machine that dropped over 330,000 packets. That is a double failure. But those standbys had been there for 38 to 46 s, and a primary should have replaced them. It is not known whether
the slower seeding of loaded workers kept it from that: the run of 9f4e6aed had no abort, and one run each decides nothing. A small case later showed [a cause](bugs/standby-behind-a-queue.md).

**Moves.** 2,151 of the 3,700 handovers were still for clients that did not hear their primary. The share of the bots' own delay is in the last table.

## What stands in the way

- **The kernel takes about 540 of 1,450 us,** at 5 us for each client's message whatever its size. No socket option or shape of call lowered that. Only AF_XDP does, and its
  gain on a real NIC is unmeasured. With sockets, 0.8 of 0.4.0 would need a third less user time, and no remaining option is worth more than 30 us.
- **The encoder is 13% slower than 0.4.0's** on real nodes, and 30% slower without AVX-512 than with it. That and the game's process are the 6% at saturation.
- **On these VMs a match tick takes 1,700 us at nearly the full rate,** and a worker is on a core for about 70% of the time. So a worker carries about 7 matches on a good host, and the
  region needs 10 on all of them. Dedicated machines were not available.

## Wrong guesses

- That the control loops were most of the gap at 10 and 12 matches per core. They were the tick delay and the collapse under steal. On a quiet host their changes alone gained no rate there.
- That 500 us outside the encoder could lose 200, and sessions 150. They lost 25 and 20: that time is cold code and system calls, spread over hundreds of functions.
- That a region's figure can be compared with one from other VMs. Two commits with nearly the same CPU time gave 36 and 18 snapshots/s.

All runs on separate machines took about 370 core-hours.

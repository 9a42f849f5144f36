# Matches per core, and light bots

The targets were 0.78 of the CPU time of 0.4.0 (4e4d7b94), 16 matches per core over sockets, and 18 over AF_XDP. **All three are missed:** the
CPU time of [release 0.5.0](#release-050) is 1.15 of 0.4.0's, and neither scenario held when it was last run. [Capacity](../docs/capacity.md) has the current tables. Its other
worlds and 1, 4 and 12 workers are from slightly before 5e1933f1. The VMs waited for the host for 1 to 60 core-seconds per set of runs. Figures
are real unless marked.

## Where the time went

`peak_failover` for 10 to 12 s, three runs on family 25 VMs. The last row is from another VM. A full core is 1,667 us.

| Code | us per match tick | Mean snapshots/s | View lag p99.9, ms |
| --- | --- | --- | --- |
| 0.4.0 | 1,547, 1,459, 1,465 | 59.7, 59.8, 59.4 | 101, 99, 100 |
| With consensus and [game processes](game-round-trip.md) | 1,583, 1,608, 1,614 | 56.8, 48.0, 57.9 | 110, 146, 106 |
| And [the chunk stream](chunk-stream.md) | 1,673, 1,647, 1,606 | 43.6, 32.1, 47.3 | 153, 918, 138 |

The encoder took 490 us at 47 snapshots/s, against 307 at 59. Overload is also worse: in `density_16`, ticks start 56 to 136 ms late at p99, against 7 to
14. The probable cause is that skipping snapshots saves less than before. The encoder is the first stage to fix, with 310 of the 717 us above the floor.

The sessions were left alone. Their loops already prefetch in two steps, and no function of theirs has more than 7 us. The journal's thread has 37 us on
a busy worker, mostly for round trips to the disk that protect saved events.

## Twelve to eighteen matches per core

These runs are of 5e1933f1, and were not repeated for the release.

```sh
tickwire scenario run scenarios/density.toml --set duration_s=10
tickwire scenario run scenarios/density_16.toml --set duration_s=10
sudo tickwire scenario run scenarios/density_18.toml --set duration_s=10 --af-xdp
```

| Matches per surviving core | Version | CPU per match tick, us | Mean snapshots/s | View lag p99.9, ms | Refused matches and joins |
| --- | --- | --- | --- | --- | --- |
| 12 (`density`) | 5e1933f1 | 1,314 (1,301-1,355) | 28.7 (25.3-38.1) | 207 (159-267) | 0 (0-1) |
| | 0.4.0 | 1,361 (1,317-1,390) | 56.4 (54.8-57.3) | 108 (108-111) | 0 |
| 16 (`density_16`) | 5e1933f1 | 1,137 (1,122-1,166) | 23.6 (21.2-30.7) | 191 (186-212) | 10 (10-13) |
| | 0.4.0 | 1,030 (1,024-1,036) | 35.8 (33.4-36.2) | 148 (144-154) | 0 |
| 18 (`density_18`), AF_XDP | 5e1933f1 | 1,149 (1,120-1,369) | 24.2 (23.3-34.6) | 394 (287-495) | 18 (16-25) |
| | 0.4.0 | 890 (886-915) | 28.0 (26.3-30.4) | 165 (164-168) | 0 (0-3) |

At 10 and above, its cores are saturated and [load control](../docs/architecture.md#load-control) lowers the snapshot rate. So these
rows do not compare CPU times. At 12 its bots were short of CPU time too, which adds to the lag.

## Light bots

A full bot now needs 0.45 cores per match, so the bots saturate the machine before 12 matches per core.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When to stop decoding | After a second of views | After the first view, which has few of the players at whom a bot aims |
| What the client returns then | The last decoded objects, with the new tick, so every call stays valid | Forbidding `get_view`, which would crash a game's own bot |
| Which snapshots count as applied | The real window code solves the stream, and only the chunks' headers are read | Every one that arrives, which would hide the delay after a long loss |

With 75% light bots, the bots need 0.24 cores per match, the server's CPU time differs by 0.4% and its traffic by 0.7% (medians; the runs differ by up
to 7%). With light bots only, the traffic of one match was 1.7 and 3.8% lower (simulated, two seeds). A bot that is dead when its view freezes stays so in its
prediction. The floor of 0.035 cores is far away: a light bot needs about 0.17 on this VM (extrapolated), and [0.08 on a Xeon](#the-bots).

**A wrong guess:** that the ticks of missed chunks need not be known. After a failover they are baselines, because their snapshots were standalone. Light bots then
lost a round trip of snapshots, asked for more repeats, and got 9% more traffic. The test that compares both kinds through a failover found it.

## A game's process on a node with several cores

A futex wakes the child without the socket's hint to stay on the waker's core. Two nodes of eight workers, 176 matches of 16 players, three runs:

| Variant | us per match tick | Tick start delay p99, ms |
| --- | --- | --- |
| **Futex** | 941, 1,021, 849 | 1.5, 2.7, 0.5 |
| Socket | 895, 1,040, 897 | 0.6, 2.8, 0.5 |
| The child is pinned to its worker's current core | 889, 953, 884 | 0.5, 1.5, 0.5 |
| And each worker to a core | 870, 920, 868 | 0.3, 0.8, 0.3 |

Pinning both may gain 5%, and shortens the delay. It was not landed, because the threads of a game would inherit its single core, and two nodes on a
machine would choose the same cores. [Binding both for the round trip only](game-round-trip.md#the-core-of-the-round-trip) has neither problem.

## After the encoder's later changes

`peak_failover` for 12 s at eea2bc31 against 4e4d7b94, with at most 0.3 s withheld by the host:

| Matches per surviving core | Version | CPU per match tick, us | Mean snapshots/s | View lag p99.9, ms | The same, no client excluded | Failover gap p50; p99, ms | kbit/s per player |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | eea2bc31 | 1,839 (1,713-1,841) | 59.1 (58.9-59.2) | 107 (106-109) | 112 (109-113) | 67; 153 (150-186) | 549 (547-550) |
| | 0.4.0 | 1,455 (1,424-1,472) | 60.0 | 99 (99-100) | 106 (106-107) | 116; 183 (181-184) | 660 (660-661) |
| 10 | eea2bc31 | 1,608 (1,568-1,611) | 51.7 (50.5-52.8) | 125 (122-127) | 130 (129-130) | 65 (56-65); 200 (150-233) | 512 (504-518) |
| | 0.4.0 | 1,408 (1,358-1,422) | 59.6 (59.6-59.9) | 100 (98-100) | 106 (106-107) | 117; 184 (168-185) | 654 (652-657) |

At 8 matches per core, the CPU time fell from 1,880 to
1,839 us, within the range of the runs, and is 1.26 times that of 0.4.0. The run at 5e1933f1 had 57.8 snapshots/s and 114 ms there, and
43.6 snapshots/s and 153 (138 to 918) ms at 10. Afterwards the range coder lost its compiler extensions, so that the client is standard
C++ again. The cost of that was not measured.

## The stages outside the encoder

**The target of 0.78 is still missed.** At e543e6ef, five pairs of runs at about 60 snapshots/s gave 1.16, 1.16, 1.19, 1.24 and 1.26 times the CPU time of 0.4.0.

The machine was an Intel Xeon VM (model 207) without hardware counters, at a load average of 40 to 570, and with 28% of its time withheld by the host in one sample. So two
clusters ran at the same time on the same three cores, with light bots on two others. 0.4.0 had a prototype of the light bots. A patch held all workers in the mode
for high load. One pair is good to about 3%. A change to one system call was instead switched on at random for periods of 33 ms, which resolves 0.5%.

| Change, alone | CPU time | Outcome |
| --- | --- | --- |
| Link-time optimization and `-fno-plt` | 1.004, 0.988, 0.991, 1.023, 0.999 | Dropped |
| And profile-guided optimization of the per-tick sources, trained on real nodes | 0.979, 0.987, 0.925, 0.957, 0.958 | Dropped: 4%, for two builds and a cluster run in each release build |
| `UDP_SEGMENT` on single datagrams too, so that the kernel clears and fills page fragments instead of a 2 KiB buffer | 1.000, 1.009, 1.010 on three workers | Dropped |
| The columns of a world delta in vector code, with one dispatch instead of one per block (cdefa7ce) | About 8 us less to write and 2 less per standby, from profiles of `state_frame_bench` | Kept |
| Its loops over entries with fewer instructions and no spills | 30.1 us against 29.3 | Dropped: each code waits for the length of the one before it |
| [Waking the game on the worker's core](game-round-trip.md#the-core-of-the-round-trip) | 0.99 on a node with several cores | Kept, for the tick delay |
| [Input frames for the arena](game-round-trip.md#which-frames-for-the-arena) | 1.03 | Dropped |

### What stands between the tick and its floor

[The stage table](../docs/capacity.md#stages-and-their-floors) has 389 us more than 0.4.0: 219 in the encoder, 105 in the game's process, the state frames and their
copies, and 65 in all else.

- **The kernel's 405 us are near their floor for sockets.** A tick sends one message to each client and receives one from each. In a profile of seven matches per core,
  sending took 153 us and receiving 58. Loopback added 94, for delivery to the bots and for freeing their buffers. Only AF_XDP removes much of that.
- **Outside the encoder and the kernel, the time is spread evenly.** In that profile no function but `memmove` had more than 24 us. Replication's largest has 4 us, and accessors of a few
  instructions have 1 to 2 us each. That suggests cache misses at the first use of a match's objects in a task, and fits the result that inlining across files gained nothing.
- **Isolation reads or writes the world three times from cold memory:** in the game (8 us), in the shared memory (10) and in the worker (12). Two further warm copies take 9.

Considered and not built, with the gain that the profile allows (estimates):

| Idea | At most, us | Why not |
| --- | --- | --- |
| A world delta of fixed-width blocks, which vector code could read | 30 | A second stored format, and more bytes between zones |
| Multi-buffer AES-GCM | 20 | Sealing takes 23 us in all, and every client has its own key |
| The `World` in the shared memory | 10 | It needs an allocator in a public type |
| Encoding a tick's event tail once for all clients | 8 | Half a percent, for a cache beside each client's state |
| Under a rate limit, running the ticks between two snapshots together | 250 at 20 snapshots/s | Standbys expect a message every 20 ms, so most messages would remain. It gains nothing at the full rate |

### Overload

With both versions held at 20 snapshots/s, a match tick took 1,387 and 1,473 us, against 1,107 and 1,020 for 0.4.0. That is about 70% of the cost at 60, in both. The
encoder has 291 to 362 us of it, against 175 to 184. On the idle VM, the two rates of the capacity table extrapolate to 1,080 us at 20 snapshots/s, against 780. With 16 matches per core
that is a load of 1.03 against 0.75. So the probable reason why ticks start 56 to 136 ms late in `density_16` is that this version has nothing left to shed there, while 0.4.0
has. 0.4.0 was not run at its own limit to confirm that.

Twelve workers per node had reached only 40 snapshots/s because of the bots. In three repeats with 55 snapshots/s, the bots sent 105 to 140 ms late at p99, and 33 to 35 datagrams a
second instead of 60. The ticks started 0.8 ms late at p99.

### The bots

A light bot takes 20 us per frame, or 0.077 cores per match, with 384 bots per core, and 30 us with 96. Of the first, about a quarter each is the kernel's and the protocol's. Chunk
headers, prediction, the link model, the meters and copies have about a tenth each, and no function has more than 5%. Huge pages gave 0.082 against 0.077. The bots were left unchanged.

## Release 0.5.0

ac452dcd against 4e4d7b94, alternating on a family 25 VM. Each cell has the three runs in order. The host withheld 0.29, 0.35 and 0.24 s from the
sets of three scenarios of 0.5.0, and 0.28, 0.47 and 0.34 s from those of 0.4.0. No run had a violation or a refusal.

| Scenario | Version | us per match tick | Snapshots/s | View lag p99.9, ms | No client excluded | Gap p50, ms | Gap p99, ms | kbit/s | Event lag p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak_failover`, 32 matches | 0.5.0 | 1,746, 1,722, 1,717 | 59.3, 59.3, 59.5 | 104.0, 104.9, 102.4 | 105.3, 107.6, 105.8 | 68, 67, 67 | 146, 148, 167 | 565, 565, 564 | 95, 95, 94 |
| | 0.4.0 | 1,495, 1,519, 1,495 | 60.0, 60.0, 60.0 | 98.3, 98.8, 100.5 | 105.9, 107.2, 107.4 | 116, 117, 117 | 183, 185, 169 | 661, 659, 658 | 79, 86, 86 |
| 40 matches | 0.5.0 | 1,614, 1,595, 1,544 | 53.6, 51.0, 55.9 | 119.8, 129.0, 113.0 | 124.5, 131.3, 114.7 | 66, 67, 53 | 204, 161, 144 | 529, 507, 548 | 103, 111, 101 |
| | 0.4.0 | 1,413, 1,362, 1,422 | 59.9, 59.9, 59.9 | 99.1, 98.7, 99.6 | 106.0, 106.5, 108.6 | 116, 117, 117 | 167, 185, 186 | 658, 658, 655 | 89, 89, 89 |
| 8 matches, no fault | 0.5.0 | 2,055, 2,053, 1,889 | 60.0, 60.0, 60.0 | 96.5, 97.1, 97.5 | The same | | | 554, 555, 558 | 66, 67, 66 |
| | 0.4.0 | 1,809, 1,710, 1,768 | 60.0, 60.0, 60.0 | 98.1, 96.7, 94.6 | The same | | | 656, 657, 654 | 65, 66, 66 |

0.5.0 met the bounds of `peak_failover` in none of its six runs, and 0.4.0 in five. Without a fault, both miss the targets of 460 kbit/s and 66 datagrams/s.
With 40 matches, the bots of 0.5.0 sent 25, 26 and 24 ms late at p99. All other runs had at most 0.5 ms.

### Against the first working version

ac452dcd against 82e5896d, alternating on another family 25 VM: `density` with 32 matches for 12 s. The first version sheds snapshots at that load, so the CPU
times are for different rates. No run had a violation.

| Version | us per match tick | Snapshots/s | View lag p99.9, ms | Gap p50, ms | Gap p99, ms | kbit/s | Event lag p99, ms | Refused joins | Withheld CPU time, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 1,877, 1,744, 1,748 | 58.9, 59.5, 59.8 | 105.7, 102.3, 102.3 | 68, 67, 67 | 148, 135, 151 | 557, 558, 561 | 95, 93, 92 | 0, 0, 0 | 10, 0.1, 50 |
| 82e5896d | 1,923, 1,805, 1,849 | 25.4, 31.7, 33.7 | 171.8, 151.5, 152.3 | 166, 118, 134 | 268, 217, 247 | 315, 378, 398 | 91, 85, 84 | 7, 0, 0 | 48, 0.3, 0.2 |

The withheld times of 10 and 50 s include other work. The first covers one run each of `game_faults` and of a scenario in which a tenth of the players can use only TCP.
Both met their bounds, `game_faults` with a view lag of 99.8 ms against 100. The second covers the store's benchmark.

# Matches per core, and light bots

The targets were 0.78 of the CPU time of 0.4.0 (4e4d7b94), 16 matches per core over sockets, and 18 over AF_XDP. **All three are missed:** the
CPU time is 1.25 of 0.4.0's, and neither scenario holds. [Capacity](../docs/capacity.md) has the tables. Its comparison is of 5e1933f1, and its other
worlds and 1, 4 and 12 workers are of a slightly earlier state of that codec. The VMs waited for the host for 1 to 60 core-seconds per set of runs. Figures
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

## Light bots

A full bot now needs 0.45 cores per match, so the bots saturate the machine before 12 matches per core.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When to stop decoding | After a second of views | After the first view, which has few of the players at whom a bot aims |
| What the client returns then | The last decoded objects, with the new tick, so every call stays valid | Forbidding `get_view`, which would crash a game's own bot |
| Which snapshots count as applied | The real window code solves the stream, and only the chunks' headers are read | Every one that arrives, which would hide the delay after a long loss |

With 75% light bots, the bots need 0.24 cores per match, the server's CPU time differs by 0.4% and its traffic by 0.7% (medians; the runs differ by up
to 7%). With light bots only, the traffic of one match was 1.7 and 3.8% lower (simulated, two seeds). A bot that is dead when its view freezes stays so in its
prediction. The floor of 0.035 cores is far away: a light bot still needs about 0.17 on this VM (extrapolated).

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
machine would choose the same cores.

## Not resolved

Link-time optimization with `-fno-plt` was compared on cores that turned out to be saturated, so that run says nothing.

## After the encoder's later changes

`peak_failover` at eea2bc31 against 4e4d7b94 is the first table of `docs/capacity.md`. At 8 matches per core, the CPU time fell from 1,880 to
1,839 us, within the range of the runs, and is 1.26 times that of 0.4.0. The run at 5e1933f1 had 57.8 snapshots/s and 114 ms there, and
43.6 snapshots/s and 153 (138 to 918) ms at 10. Afterwards the range coder lost its compiler extensions, so that the client is standard
C++ again. The cost of that was not measured.

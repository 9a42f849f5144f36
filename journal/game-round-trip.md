# The round trip to a game's process

## Problem

[Game processes](game-processes.md) may cost 5% of a match tick. They cost 6 to 12%, and `peak_failover` runs its cores at over 90%, so
that took its view lag from 99 to 103-106 ms. In a profile of 1,845 us, the child's user code had 88 us, of which about 40 are the game's.
The kernel had about 60 for the two switches and five system calls, and the worker 14 for encoding, copying and validating once more.

## Method

The machine was shared with compilers, and has no hardware counters. Consecutive runs differed by 20%, and two clusters on two cores by
up to 12%. What worked is to run **both clusters on the same core** at the same time: three nodes and four matches each, with light bots
on other cores. Two copies of one binary then differed by +0.7, 0.0 and -1.6%. The core must have slack. On a slower machine it saturated,
both clusters shed snapshots, and the ratios were useless. All figures are real, from a Zen 5 VM, unless marked.

## The signal

A plain program sent empty requests to twelve children on its core, and overwrote 2 MiB between them. Medians of 1,800 round trips:

| Signal | us |
| --- | --- |
| Socket pair, with `ppoll` for the worker's timeout | 29.9 |
| The same, not registered with `epoll` | 30.0 |
| The same, with `SO_RCVTIMEO` instead of `ppoll` | 28.2 |
| Pipes | 26.6 |
| **Futex, with a timeout** | 21.2 |
| Futex, without one | 19.3 |
| Futex, and `sched_yield` before the wait | 18.7 |

So 19 us are the floor of any design with two switches per tick. A futex can neither be polled nor report that the peer has died. The
receiver therefore says in the shared memory where it waits, and moves to the socket when it stops expecting a message: the worker after
4 ms or for a load, and the game after 60 ms. A late answer and the end of either process take the same path as before.

## Each change alone

| Change | CPU time without it, in four runs | Outcome |
| --- | --- | --- |
| The futex | +2.8, +0.2, -0.8, +3.2%; the child alone +3 to +11 us | Kept |
| Varints without branches for a frame's inputs, one write per entry of a world delta, and a search of the event log from its end | +1.9, -0.9, 0.0, -1.0% | Kept, but below the noise. Their functions fell from 27 to 24 us in two profiles |
| [Huge pages for the code](huge-pages.md#the-code) | +0.3, -0.8, 0.0, +1.3% | Removed |

Input frames would make the state frames' deltas unnecessary, but need a round trip on each standby. With each kind forced in
`peak_failover` (12 s, an idle family 25 VM, three runs), the cores were saturated either way, so the snapshot rate shows the cost:

| Frames | Game processes, us | Workers, us | Mean snapshots/s |
| --- | --- | --- | --- |
| State, which the policy selects | 84, 82, 84 | 1,420, 1,375, 1,412 | 56.8, 48.0, 57.9 |
| Input | 191, 190, 197 | 1,282, 1,290, 1,274 | 54.5, 54.4, 54.9 |

## What is left

On that VM, 0.4.0 needed 1,547, 1,459 and 1,465 us, and this code with the same codec 1,583, 1,608 and 1,614 us, at fewer snapshots.
**The target of 5% is missed.** One profile of each differs by 168 us:

| Part | us more | Remark |
| --- | --- | --- |
| The game's process and the switches, less what the workers no longer simulate | 80 | 5.8% by itself |
| Replication's code | 24 | Consensus, and frames of two datagrams |
| Copies, cipher, journal and kernel | about 40 | Mostly the larger state frames |
| Sessions, encoder and the rest | about 24 | Within the noise of one profile |

A failover adds about 3.5 ms per new standby for the `fork` and the child's first page faults, which is 20 ms on each surviving node.

Not built: the `World` in the shared memory, which would save one copy of 7 us but needs an allocator in a public type; swapping the
previous world instead of copying it, 4 us, which leaves another match's data in the world of a failed tick; and a pool of idle children.

## Wrong guesses

- That the frame's varints and the delta were bound by mispredicted branches. They are bound by cache misses on their code and data.
- That the futex would remove most of the kernel's 60 us. The scheduler's part remains.

## The core of the round trip

On [separate machines](region.md), a saturated worker was on a core for only 63% of its time. Per match tick, it waited 249 us in the run queue, and its game 147 us. A futex
wakes the game on another idle core, and a virtual core that has halted can take long to resume.

The worker now binds itself and the sleeping game to its current core. The game restores its affinity when it wakes up, and the worker after the response. Unlike pinning, this
needs no setting, and a game's threads inherit every core. It costs seven short system calls, and one on a node with a single core.

Three nodes of four workers, 84 full matches with 97% light bots, on idle family 25 VMs. Each cell has three runs, alternately with its unbound row.

| Cores | Variant | us per match tick | Snapshots/s | Tick start delay p99, ms | View lag p99.9, ms |
| --- | --- | --- | --- | --- | --- |
| Four per node | Unbound | 2,010, 1,998, 1,981 | 59.3, 59.6, 59.7 | 4.0, 3.9, 4.0 | 105, 103, 104 |
| | Always bound (d68868c0) | 1,985, 1,916, 1,855 | 57.8, 57.0, 56.7 | 17, 25, 22 | 113, 134, 116 |
| Four per node | Unbound | 1,902, 1,856, 1,865 | 57.2, 59.8, 59.1 | 7.0, 4.0, 4.6 | 113, 103, 106 |
| | **Unless the worker has waited 0.5 ms for its core** (ec19d58d) | 1,891, 1,851, 1,788 | 59.6, 59.9, 59.9 | 3.9, 3.6, 3.1 | 103, 103, 102 |
| All 32, with the bots | Unbound | 1,965, 1,897, 1,827 | 60.0 | 3.0, 1.9, 1.7 | 103, 102, 102 |
| | **The same rule** | 1,880, 1,889, 1,848 | 60.0 | 2.0, 2.3, 1.9 | 102, 101, 102 |

The host withheld 11 core-seconds in the first unbound run of the third and fifth rows, and at most 3 in any other.

**A wrong guess:** that the load balancer would separate two workers that meet on one core. The first version was landed because it saved 4% of the workers' CPU time on a machine
without idle cores. On the idle one it multiplied the tick delay by five. The probable reason is that a busy worker rarely sleeps, so its wake-up after each game tick was what
moved it to a free core. The second version reads the worker's wait from `/proc/thread-self/schedstat`, and leaves that wake-up to the kernel after a long one.

On an idle host the gain is small: the mean tick start delay with four cores fell from 0.8-1.6 to 0.4-0.6 ms. The case for which it was built, a host that resumes virtual cores late, has
not been measured with this change alone.

## Which frames for the arena

The policy times the game's step together with its round trip. That is above the break-even time on real processes, and below it in the simulator. `peak_failover` with 8 matches
per core and 75% light bots, three runs each on an idle family 25 VM:

| Frames | us per match tick | Failover gap p50, ms | p99, ms | View lag p99.9 without exclusions, ms |
| --- | --- | --- | --- | --- |
| **State, which the policy selects** | 1,749, 1,838, 1,749 | 81, 67, 68 | 233, 149, 164 | 123, 109, 111 |
| Input, forced | 1,874, 1,883, 1,750 | 65, 50, 66 | 151, 132, 137 | 120, 105, 111 |

Two clusters on the same cores of a Xeon VM gave 1.063, 0.987 and 1.030 for input frames. So the policy selects the kind with less CPU time, by about 3%, and it stays. Input frames
have half the bytes, and their standby needs no restore, which may explain the shorter gap. Where traffic between zones is billed, they are probably the cheaper kind.

# The cost of a match tick

The target is 1,000 us per match tick for all three replicas, which is 12 matches per core. Release
0.1.0 took about 2,000 us and held 5 matches per core; [the second round](#the-second-round) reached about
1,500 us, and [the third](#the-third-round) about 1,300 us on a full worker. This entry has the profiles, what was tried, and what is left.

All figures are real, from `density.toml`, on otherwise idle 32-core AMD EPYC VMs unless marked.

## The baseline

`v0.1.0` is commit 82e5896. `first_match` passed on seeds 11, 1 and 2 a few commits before it, on a
busy machine: view lag p99 74.0, 73.5 and 73.3 ms, p99.9 97.2, 98.0 and 96.4 ms, a median failover gap
of 118, 111 and 117 ms, about 690 kbit/s per player, and no violation. The tagged commit itself does not
pass the linter, and one test of a later feature fails in it.

Against commit aa88955, alternately, with 16 matches (family 25, AVX2):

| | us per match tick | view lag p99.9, ms |
| --- | --- | --- |
| `v0.1.0` | 2,640 / 2,851 / 2,438 | 100.7 / 99.2 / 98.4 |
| aa88955 | 1,968 / 2,370 / 2,020 | 100.0 / 99.2 / 99.0 |

The second pair ran while the host was taking time from the VM.

## Profile

24 matches on four cores, at 49 to 53 snapshots/s, on an AVX2 machine, from 4 s of `perf` samples in each
of three runs. It predates the last codec and hash changes. The roofline is the stage alone with warm
caches, on Zen 5.

| Stage | us per match tick | Roofline, us |
| --- | --- | --- |
| Encode and gather | 720 to 770 | 256 at best in `codec_bench` |
| Send, with the receiver's share of loopback | 420 to 470 | 357 |
| Sessions, and codec functions that the profile could not tell from them | 190 to 220 | |
| Journal thread | 110 to 140 | |
| Receive | 105 to 120 | 28 |
| The game, three times | 100 to 115 | 59 |
| Wake-ups and other kernel time | 95 to 115 | |
| Encrypt and decrypt | 75 to 90 | about 25 |
| Frames, hash, rewind, three times | 65 to 75 | |
| History, three times | 60 to 75 | 27 |
| Relevance | 60 to 65 | |
| Copies | about 40 | |
| Replication and the worker's scheduling | about 35 | |

Parity is not sent on this link. Every stage with a roofline is 1.2 to 4 times above it. A worker
returns to a match after 16 ms of other matches, and the bots, which take about 20 cores at 48 matches,
share its last-level cache. That suggests cache misses as the common cause; the VMs have no hardware
counters to confirm it.

## What was tried

| Change | By itself | Outcome |
| --- | --- | --- |
| Records shared between clients, SIMD relevance | 12,000 to 3,600 us, busy machine | Kept; [encoder-cpu.md](encoder-cpu.md) |
| Direct I/O and spaced commits for the journal, GRO on the bots, a faster arena | 1,505 to 1,451 us at 48 matches, together (1,672 / 1,505 / 1,501 against 1,535 / 1,451 / 1,351) | Kept; [journal-sync.md](journal-sync.md) |
| intel-ipsec-mb instead of OpenSSL | 774 to 121 ns per 700 bytes | Kept; [cipher-and-keys.md](cipher-and-keys.md) |
| io_uring; connected sockets | no gain; 8% of the send, but no batched receive | Dropped; [worker-loop.md](worker-loop.md) |
| Holding a tick for up to 1.5 ms so that its events share the snapshot's datagram | Not measured by itself. It saves 64 datagrams in the 28% of ticks with an event, if the fsync is quick | Kept. At high density commits are spaced, and it switches itself off |
| A standby simulates four frames at a time, for warm caches | 2,401 / 2,419 / 2,242 to 2,120 / 2,203 / 2,120 us | Not on main: a handover waits for the successor's simulation, and the experiment did not handle that |
| Transparent huge pages set to `always` | 2,401 / 2,419 / 2,242 to 2,281 / 2,198 / 2,215 us | A setting of the machine; the product does not depend on it |
| Both of those, at 48 matches | 1,599 / 1,509 / 1,493 us, still at 20 snapshots/s | |

The batched and huge-page runs had no profiler attached and the base runs had, so their gains are upper
bounds.

## Wrong guesses

- That the 3,600 us of the busy machine would be about 1,600 on an idle one. They were 2,300: the
  scenario's own bots are most of the disturbance.
- That `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` tests huge pages. Two alternating pairs gave 2,447 to 2,192
  and 2,128 to 2,495 us, which is noise.

## The second round

Profiles are from a Zen 5 VM, with `perf` on the nodes of `density.toml` at 24 to 32 matches on four cores.
Its host is shared: an unchanged benchmark took 23 to 42 us within the hour, and `udp_send_bench` 270 to 394.
A cache line takes 400 ns between two cores and 170 ns from memory. So each gain below is that of the
stages that the change touches, from one profile before and one after, and is good to about 10%.

| Stage, us per match tick | Before | After | Roofline |
| --- | --- | --- | --- |
| `sendmmsg`, the sender's part | 380 | 275 to 315 | 280 for both, with warm caches |
| `sendmmsg`, loopback delivery to the bots' sockets | 338 | 240 to 255 | |
| `recvmmsg` | 111 | 95 to 110 | 28 |
| Snapshots and history | 562 | 275 to 356 in [quieter runs](encoder-batches.md) | about 60 |
| Sessions and transport | 191 | 115 | |
| The game, frames and rewind, three times | 168 | 125 | 78 |
| Journal thread | 170 | 60 | |
| Wake-ups and interrupts | 126 | 60 | |
| Encrypt and decrypt | 88 | 35 to 43 | about 25 |
| Copies and hashes | 66 | 41 | |
| Replication, scheduling, etcd | 80 | 65 | |

| Change | By itself, us per match tick | Outcome |
| --- | --- | --- |
| A busy worker sends events with the next tick | Sends 718 to 535; a tick then has 68.5 messages for 64 clients | Kept. Event lag p99 rises from 72 to 89 ms |
| It spaces its fsyncs by 12 ms | Journal 170 to 69, interrupts 100 to 51 | Kept; [journal-sync.md](journal-sync.md) |
| Both from a load of 0.5 | On real machines at ten matches, event lag p50 rose from 22 to 38 ms | Now from 0.7 |
| Sessions, keys and input queues are prefetched in two steps | Sessions 151 to 83, cipher 87 to 42, transport 51 to 37 | Kept |
| Shared frame and payload buffers, a flat session map, GRO between nodes | Copies 21 to 12, look-ups 16 to 4 | Kept |
| Standbys simulate seven frames in a row | 792 to 769 over the stages concerned | Kept, for 2%. The first round's 9% was noise |
| One encoder call per tick | See [encoder-batches.md](encoder-batches.md) | Kept |
| Projectiles far from players are excluded without a branch | 31 to 21 | Kept |
| Pinned nodes avoid the core of the disk's interrupts | 55 to 19, all on one node | Kept. It corrects the measurement, not the server |
| Huge pages for the whole heap, through jemalloc | 1,700 against 1,674 in all | Dropped |
| Link-time optimization | 1,766 against 1,776 | Dropped |
| A passive second standby for light games | 1,746 against 1,753: the checkpoints cost what the simulation did | Dropped |
| Clients send 30 datagrams a second | 1,746 against 1,671 | Dropped: 4%, for half a tick of input lag |
| A spinning idle task, so that the core never halts | 1,755 against 1,624 | Dropped: the spinning is CPU time too |

Not tried: one socket for all bots of a thread. The profile suggests about 120 us, but all of it is the
receivers' work, so no real server would gain.

### Against the earlier versions

Alternately, with 20 matches, on an otherwise idle family 25 VM (AVX2).

| | us per match tick | Snapshots/s | View lag p99.9, ms |
| --- | --- | --- | --- |
| `v0.1.0` | 2,477 / 2,664 / 2,647 | 56 / 51 / 58 | 108.2 / 118.9 / 105.9 |
| 7f8ea47 | 1,902 / 1,626 / 1,765 | 60 / 60 / 60 | 100.4 / 98.3 / 98.3 |
| a503374, on another VM | 2,148 / 1,908 / 2,189 | 60 / 60 / 60 | 98.7 / 98.7 / 98.9 |
| 97a56ce, on that VM | 1,694 / 1,572 / 1,686 | 60 / 60 / 60 | 98.6 / 99.2 / 99.0 |

With 36 matches, six of nine runs on 97a56ce, 7f8ea47 and b70a64d held 60 snapshots/s, and four of them
100 ms. With 32 matches on 88d6e29, only one of three did, at a mean load of 0.77. The likely cause, not
confirmed: a worker steps down in the peak after the failover, and steps up again only below a projected 0.8,
which the higher cost per snapshot at 40/s overstates. That threshold is the next thing to try.

### Wrong guesses

- That cache misses were the common cause. Prefetching removed about 130 us, and huge pages and batched
  standbys nearly nothing. The game and the encoder are bound by instructions and mispredicted branches.
- That a replica takes 23 us, as `match_bench` said. Its replicas ran in lockstep and trained the branch
  predictor for each other, though that explains only a few microseconds. A reading of 76 us was the profiler's
  own cost at 20,000 samples a second.

## The third round

Old and new now run at the same time, as clusters of three nodes on separate cores of one Zen 5 VM, with
six to eight matches per node. The workers are forced to be busy and to keep 60 snapshots/s. Both clusters then
meet the same host, and pairs agree within about 3%, where consecutive runs differ by 20%.

| Change | Without, us per match tick | With | Outcome |
| --- | --- | --- | --- |
| Profile-guided and link-time optimization, trained on `sim` of `peak` | 1,414 / 1,483 / 1,418 / 1,553 | 1,388 / 1,431 / 1,432 / 1,562 | Dropped: 1%, for two builds |
| All code compiled for AVX2 and BMI2 | 1,498 / 1,538 / 1,536 / 1,553 | 1,570 / 1,512 / 1,559 / 1,567 | Dropped |
| The same with Clang 19 | 1,498 / 1,538 / 1,536 | 1,392 / 1,565 / 1,601 | Dropped |
| A busy worker asks its clients for 30 datagrams a second (e7660d1, removed in 595612d) | 1,481 / 1,481 | 1,473 / 1,430 | Dropped: 685 to 717 kbit/s, and input lag p50 25 to 34 ms, p99 72 to 98. The congestion controller has since reused the mechanism for network queues |

The guess behind the first three was that a flat profile of branchy code gains 10 to 20% from better code
layout and selection. But no stage moved by more than the noise: the sessions wait for memory, and the encoder
already has vector code for each instruction set. The guess behind the fourth was 90 us. Older baselines
make each snapshot larger, which takes much of that back.

A plain program that sends 64 x 2 datagrams with GSO and receives 64, with warm caches, took 449 + 38 us on
the same VM. A saturated worker spent 480 + 95 us on those calls, replication included, so the kernel's part is
within 20% of its roofline. The kernel runs with the Safe RET mitigation, which probably explains why its time
is spread so evenly over a hundred functions.

Considered and not built, with the gain that the profile allows:

| Idea | At most, us | Why not |
| --- | --- | --- |
| A passive second standby for light games, with a state every 2 s | 40 | After a jump it has no history, so its promotion would send full snapshots |
| Queue each match's datagrams until its tick, so that a session is loaded once | 25 | It moves 50 us onto the path from tick to snapshot |
| One segment size per socket, in place of a control message per send | 15 | Parity needs equal shards, whose size varies |
| Relevance on 8-bit coordinates, with an exact pass over the boundary | 14 | A second implementation of the rule, for 1% |

### What was kept

| Change | Without | With |
| --- | --- | --- |
| Under a rate limit, a match's clients skip the same ticks, so those need no encoder pass. Measured at 20 snapshots/s, two builds at a time | 1,021 / 1,088 / 1,012 / 990 us | 989 / 1,024 / 983 / 948 us |
| The bots of `density` get 17 cores instead of 27. Alternately, on a family 25 VM | 1,344 / 1,353 / 1,348 / 1,368 us, at 42 / 56 / 54 / 47 snapshots/s | 1,306 / 1,338 / 1,255 / 1,303 us, at 59 / 52 / 59 / 57 |

The second corrects the measurement, not the server. The bots do the same work and send as punctually, with a p99 delay of
0.3 ms. The cause was not isolated: the VM's cores may be hyperthreads, and fewer receiving cores share fewer cache lines with a node.
The bots now use two thirds of their cores unless they need more. A standby batch of 20 frames instead of 7 gained nothing.

### The second after a failover

At a load near 0.9, that second sets the p99.9 of a whole run. In a profile of 38 matches, the four survivors did about
200 ms of extra work within 500 ms: 36 ms for seeds, 35 for fitting the promoted encoders' tables, 27 for logs and
reports, and 26 for etcd requests. Their ticks then ran up to 16 ms late until that backlog had drained.

Each cell has four runs of 30 matches on four nodes, two builds at a time, measured for 1.6 s from just before the kill.

| Variant | View lag over the floor, p99, ms | p99.9, ms |
| --- | --- | --- |
| Standbys are replaced after 30 to 200 ms | 6.1 / 5.0 / 6.6 / 7.1 | 6.8 / 6.3 / 12.2 / 11.9 |
| After 100 to 700 ms | 4.0 / 4.3 / 4.3 / 5.0 | 5.7 / 6.3 / 6.8 / 5.4 |
| And a tick skips its snapshots from 4 ms of delay (4cae1e9, removed in 313a80f) | 4.4 / 3.8 / 4.4 / 68 | 7.5 / 9.6 / 8.8 / 105 |

The last run of the third row met a stall of the host. A worker above 60% load now uses the 100 to 600 ms that planned
replacements already had. Skipping was expected to win, from a model in which a skipped snapshot costs as much as 17 ms
of delay for one match, and a backlog delays all of them. It did lower the mean tick start delay, from 1.0 to 0.7 ms
in longer runs, but not the tail, in the simulator either.

### Against 0.1.0

Alternately, with 20 matches and `duration_s=10`, on an otherwise idle family 25 VM (AVX2).

| | us per match tick | View lag p99.9, ms |
| --- | --- | --- |
| `v0.1.0` | 2,450 / 2,486 / 2,489 | 100.3 / 99.7 / 98.7 |
| 038bc8a | 1,680 / 1,680 / 1,667 | 98.7 / 98.6 / 97.2 |

### Against 4486df6

`density` unchanged, alternately, on a family 25 VM. The last column is the time for which the VM's cores waited for the host in a run of 36 s.

| | us per match tick | Mean snapshots/s | View lag p99.9, ms | Wait, core-seconds |
| --- | --- | --- | --- | --- |
| 4486df6 | 1,095 / 1,181 / 1,266 | 27 / 32 / 35 | 165 / 156 / 169 | 55 / 16 / 212 |
| ff2bb01 | 1,088 / 1,325 / 1,363 | 24 / 56 / 52 | 201 / 115 / 118 | 108 / 13 / 5 |

A later run of 297bd87 with no such wait had 1,234 us, a median of 60 snapshots/s and a p99.9 of 105 ms. Fewer snapshots cost less, so the CPU times do not compare. With the longest waits, 4486df6 refused 12 matches, and ff2bb01 refused 31 joins
and sent some clients only 17 snapshots in a second.

## What is left

A last profile, of 24 matches on three Zen 5 cores, has 48% of its samples in the kernel, 45% in Tickwire and the game, and 7% in
libraries. No function of the server has over 1.6%. On a full worker, at about 1,300 us, the kernel and the cipher therefore take
about 650 us, so 1,000 us needs all else to fall by half. Three rounds and about twenty approaches have not found that.

About a tenth of all samples are the receivers' work, which loopback charges to the sender: the look-up of a bot's socket, its queue,
and the deferred free of its buffers. A real device has other costs in their place, so that is not subtracted anywhere.
The remaining large step is to bypass the kernel's UDP stack with AF_XDP, which needs privileges and a device of its own, and
so cannot be measured by `density`.

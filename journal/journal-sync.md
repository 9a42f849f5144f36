# The CPU time of an fsync

**Problem.** An event is saved when two machines have fsynced it. A match has events in about 17 of its 60
ticks per second, and all three replicas sync them: 0.85 commits per match tick. Group commit was expected to
merge most of them. It hardly did, because a commit takes 0.4 ms and a node's next event comes after 1.6 ms on average.
The journal thread took 12% of the nodes' CPU time (24 matches on four one-core nodes), and each commit also wakes the worker.

All figures are real, from an AMD EPYC (Zen 5) VM with 32 cores, ext4 without its own journal on a virtio disk.
Compilers kept the other cores busy (load average 50 to 70), so the ranges are wide.

## A cheaper commit

`journal_sync_bench`: 2,000 commits of 3,000 bytes. Microseconds per commit: median (range) of 3 interleaved runs.

| File | Write | CPU time | Latency | Sleeps |
| --- | --- | --- | --- | --- |
| growing | `write`, `fdatasync` | 145 (125-161) | 444 (398-521) | 3.4 |
| growing | `O_DIRECT`, `O_DSYNC` | 121 (111-153) | 416 (331-461) | 2.8 |
| `fallocate` | `write`, `fdatasync` | 133 (111-159) | 383 (337-537) | 3.1 |
| `fallocate` | `O_DIRECT`, `O_DSYNC` | 125 (124-130) | 404 (389-465) | 2.8 |
| filled with zeros | `write`, `fdatasync` | 93 (88-93) | 294 (274-304) | 2.0 |
| **filled with zeros** | `O_DIRECT`, `O_DSYNC` | 74 (62-80) | 285 (245-319) | 2.1 |

The cost is the number of round trips to the disk: the data, the inode and the cache flush. `fallocate`,
the obvious fix, does not remove the inode's, because the first write to each block still changes its extent.
Only blocks that were really written do.

`DirectLogFile` adds 256 KiB of zeros to the write that reaches the end of the file. Filling a whole 64 MiB
segment at once would stall the events behind it. The price is that each byte is written twice, and that a
killed node leaves zeros at the end of a segment, which the reader already cut as a torn tail. The first
version also padded the segment's header. That broke the reader's rule that a long file with a bad header is
corrupt and not torn, so the header is now written alone.

## Fewer commits

`peak` with 36 matches of 8 players on three pinned nodes: 12 matches per core, about 600 urgent records per second
and node. Three alternating runs each; CPU time and wake-ups are per match tick, over all three replicas.

| Variant | Journal thread, us | As a share of the workers' time | Worker wake-ups | Event lag p50, ms |
| --- | --- | --- | --- | --- |
| growing file | 132 / 132 / 119 | 17 / 18 / 16% | 3.5 / 3.7 / 3.4 | 11.6 / 11.0 / 11.3 |
| direct, padded | 132 / 87 / 123 | 15 / 13 / 15% | 3.2 / 3.4 / 3.1 | 11.4 / 11.2 / 11.2 |
| and commits 2 ms apart | 110 / 84 / 109 | 15 / 12 / 13% | 3.5 / 3.3 / 3.2 | 11.5 / 11.4 / 11.7 |
| **and 4 ms apart** | 78 / 66 / 78 | 10 / 9 / 10% | 2.7 / 2.8 / 2.2 | 13.7 / 13.5 / 13.7 |
| and 8 ms apart | 46 / 54 / 48 | 6 / 7 / 7% | 2.0 / 2.1 / 2.1 | 15.3 / 15.2 / 15.3 |

The share is the steadier measure, since the machine's speed varied between runs. Event lag p99 was 67 to 80 ms in
all variants, with no visible order: the samples of 4 s are too few.

- The cheaper commit gains about 17% in the running system, not the benchmark's 50%. Checksums, copies and the
  thread's own wake-ups are the same in both.
- Spacing gains more. It is a token bucket: 250 commits per second and worker, with a burst of 4. A node with
  a few matches per core stays below that rate, and its commits start at once.
- 4 ms was chosen over 8 ms. The target for p99 event lag is 9 ms above an ideal sender's, and that has to cover replication
  and the disk too. With 8 ms the wait alone could use all of it, for 25 us.

Not tried: syncing on only one standby at once and on the second a few milliseconds later, which would remove up to a
third of the commits; and submitting the write from the worker through io_uring, which would remove the journal
thread's wake-ups but put the file system on the tick path.

## Pacing in the worker

The token bucket first ran in the journal thread, which woke for each urgent record and then slept until
its turn. It is now in the worker, where the simulator runs the same code, and knows the load. A busy
worker sends events with the next tick ([tick-cost.md](tick-cost.md)), so it spaces its commits by 12 ms:
the longest interval at which a commit of up to 4 ms still ends before that tick. The journal thread fell
from 170 to 69 us per match tick (24 and 28 matches on four cores; real, one profile each).

A commit then costs about 300 us of CPU time here, not the benchmark's 74. On this kernel, ext4 without
its own journal writes the inode at every commit although only its modification time has changed, which
makes three round trips to the disk. No flag that a process may use prevents that.

# A drain timed out because a new standby fetched one batch of older events per round trip

**Found by** an independent, model-run test of the core, on real processes.

**How it showed.** With 60 MiB of events and 20 ms between the machines, the drain of a primary's node exited with 3 after 30 s, in three runs of three.

**Cause.** The learner had one request for 32 KiB in progress, which gives 1.6 MB/s at that round trip.

**Fix.** The learner requests several ranges of events at once, whose lengths it estimates from the last response. The window grows while responses stay
within 1.5 times the fastest one plus 4 ms, and stays 1 below a round trip of 2 ms.

| Variant | That drain on real processes, on a loaded machine |
| --- | --- |
| Received batches count towards the window, and a refusal resets it | 18.7 to 20.9 s (three runs) |
| They do not count, and the source accepts 16 pending reads instead of 4 | 8.5 s (one run), but two tests of slow disks failed |
| They do not count, and a refusal reduces the window by a quarter (chosen) | 9.2 to 17.1 s (three runs) |

A slow disk looks like a long round trip until the window is 2. So each failure of that step makes the next one four times as rare.

**Cost.** A response ends with a page of the source's spool, so the pipelined fetch needs about twice as many requests. A learner buffers up to 2 MiB.

**What remains.** At that rate, a history near the limit of 256 MiB still needs more than the default `drain_timeout_s` (extrapolated). Loss halves the gain: with 1%,
the simulated copy took 9 s instead of 18 s. The copy of an archive file between two draining nodes still has one request in progress.

An independent, model-run review drained a standby on bad links, with real processes and 20 MiB of events (one run each). The events were equal afterwards in every run.

| Links between all machines | One request | Several |
| --- | --- | --- |
| 60 Mbit/s, a queue of 8 ms, a round trip of 30 ms | 31.4 s | 14.7 s |
| 20 Mbit/s, 100 ms, 20 ms | 36.7 s | 36.0 s |
| 40 Mbit/s, 3 ms, 30 ms. That queue is smaller than a batch. | Over 100 s | Over 100 s |
| 3% loss, jitter and duplicates at 20 ms, with 8 MiB | 14.0 s | 14.3 s |
| 0.2% loss, jitter and duplicates at 40 ms, and the primary is killed | 45.9 s | 16.9 s |

**Test.** `DistantHistoryTest`, which fails with a window of 1.

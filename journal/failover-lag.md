# View lag through a failover at peak

Most frames above 100 ms that a failover added belonged to matches that had not moved. The survivors ran out of CPU time for 0.8 s, because of the
new primaries' encodes and the new standbys. Detection and the vote were not the cause, and no rule of the failover was changed.

## Where the frames above 100 ms came from

Real, at 9f4e6aed: `peak_failover` for 15 s with 40 matches and 90% light bots, on an AMD EPYC VM, with a temporary trace of every task, datagram and frame.
One run, with a p99.9 of 101.8 ms. It has 2.2 million frames, so 2,200 may be above the bound.

| Cause | Frames |
| --- | --- |
| The link: the ideal sender has them too | 1,578 |
| The steady delay of 2.7 ms: 1.3 until the socket, 1.0 for a datagram at 10 Mbit/s, and the jitter of second datagrams | about 230 |
| Outside the failover, a snapshot arrived in part, or after more losses than its depth | about 180 |
| Outside the failover, a snapshot was skipped or late | about 220 |
| The first 1.5 s after the failure, above the steady rate: the eight moved matches | about 60 |
| The same, the other 32 matches | about 110 |

Each millisecond of delay adds 5 to 7% to the frames above the bound.

| Phase of a takeover | ms |
| --- | --- |
| From the last release to the seal | 41 to 47 |
| From the seal to the new primary. No fsync is on this path. | 1 to 8 |
| Until the first snapshot of a current tick: the game's restore, two or three ticks, and an encode of 3 ms | 5 to 18 |

The gap's p99 of 130 to 150 ms is this gap and an outage of the link in a row.

In another run with 36 matches, the survivors were 28% idle before the failure, under 6% from 0 to 600 ms, and 19% afterwards. In that time the store's client, the
control thread and the log took 4 to 9% of a core, and forks, checkpoints and the heap's thread up to 6%.

## What each change gained

| Cause | Change | Gain by itself |
| --- | --- | --- |
| For a round trip, a new primary wrote two chunks per client and tick: a standalone one, and one that restarts. The restarts then made the next round trip's windows up to 4 kB. | Its stream starts at the client's baseline. | An encode from 50 to 150 ms after the takeover: 1,510 to 1,730 us before, 540 to 800 after (real, four runs each). |
| All repairs started within 600 ms. | One per 40 ms of a worker's idle time. | Frames above 70 ms that the failover added: 650 and 760 before, 430 to 500 after (real, 17,000 in all; a third run before was spoiled by the host). |
| A client that polls at about the tick rate reports a delay that drifts through 17 ms, with little jitter. The budget took that for a queue, and cut its rate to the send rate. | With spare capacity, a delay below 18 ms is no queue. | 95 cuts in 256 clients and 23 s before, none after. p99.9 from 98.6 and 95.7 to 97.1 and 95.1 ms (simulated, two seeds). |
| Without a measured round trip, an inherited baseline was stale after 400 ms, and two of three snapshots were skipped. | The round trip is assumed to be 250 ms. | The moved matches skipped 7 to 9% of their snapshots from 150 to 250 ms, and now skip 1% at most (real). |

**The cost.** At a load of 0.85, the last match has its second standby after 1.3 to 2.5 s instead of 0.75 s, and a run that the host starved took 4.8 s. A further failure in
that time is survived, but with the longer gap of a match with one standby.

## Result

Real, on an idle VM with 32 cores, alternately, with the file's seed and a killed node. View lag is p99.9 with no client excluded; the ideal sender has 93 to 95 ms.
9e956a01 also has changes of load control and of the encoder, which lower the CPU time by 6%.

| Matches per surviving core | 9f4e6aed | 9e956a01 | kbit/s |
| --- | --- | --- | --- |
| 8 | 100.1, 100.3, 102.3 | 99.4, 99.6, 99.6 | 563, then 558 |
| 10, with 90% light bots | 103.8, 112.0, 104.2 | 102.2, 98.7, 99.2 | 550, then 549 |

With a paused node, 10 matches per core and six other seeds, on a machine whose load average was 200 to 1,000: 100.5 to 126.4 ms before, with a median of 108,
and 98.0 to 127.6 at a5db7c50, with a median of 102. Two runs of each had 19 to 29 primary changes instead of 8.

## What failed, and wrong guesses

- **The detection was the first suspect.** The 150 ms around the gap held only about 35 frames above the bound.
- **Inherited baselines on thin links.** The window grows by a chunk per tick, and a standalone chunk more slowly. At 400 kbit/s the mean p99.9 of six seeds rose from 433 to 523 ms
  (simulated), so links below 2 Mbit/s keep standalone chunks. At 800 kbit/s it fell from 288 to 247 ms, but with fewer snapshots.
- **A new term as the client's signal to discard its chunks** (not built). A primary that re-elects itself keeps its stream. Comparing the bytes needs no flag.
- **A lower priority for forks and the store's client** (not built). They use a few percent, which a fair scheduler grants at any usual nice value.

## What stands in the way of more

Without a failure, the lag is 3 to 5 ms above the ideal sender's, and the ideal sender's own p99.9 varies from 92 to 95 ms between seeds.

- A second datagram costs about 2.4 ms on every long outage, and saves a tick on the few that exceed the depth. By calculation the two are equal at a depth of 7, which
  one datagram holds for a client with a large view. More depth needs more bytes.
- Below a load of 0.7, the [wait for an event's save](event-timing.md) adds 0.6 ms (real, two runs). It saves 10 to 25 ms of event lag, and was kept.
- A worker that lowers its rate even briefly misses the bound, as in the run with 102.2 ms and 59.5 snapshots/s.

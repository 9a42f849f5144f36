# Which side of a link is slow

This continues [slow-machines.md](slow-machines.md) and [machine-congestion.md](machine-congestion.md). All figures are simulated.

## Problem

Two classes watched the delay between machines, and neither asked whose it was. One standby that was 20 ms slow half of the time cut a healthy
primary's clients to 42 snapshots/s. And a primary behind a link of 300 kbit/s needed up to 2.7 s to hand over, because it blamed its standbys:
it removed them as silent, and sent seeds for their replacements through the same link.

## Design

`PeerDelay` keeps a base round trip and a standing delay for each machine. A queue is local only if every machine shows it, and at least two do. The
rate is then a function of that delay, whose peak decays, in place of a controller with steps and a recovery. The hold of the first stage is unchanged,
because its evidence is from 92 real servers. The new rate function was not run on real machines with a queue.

The time for which an acknowledgement waited behind the worker's own task is subtracted, so a long task is no queue. "Load" no longer carries a penalty for
slowness: a `StandbyRank` has both, so an idle worker that was slow replaces a standby at once.

## The throttled primary

`ThrottledMachineHandsOver` with more seeds. Each row adds to those above it, except that the second replaces the first.

| Change | Seeds | Mean or median, ms | Slowest, ms | Standbys removed |
| --- | --- | --- | --- | --- |
| Unanswered probes count, and a lost offer is repeated at once | 100 | 1,013 | 2,574 | |
| Frames in a standing queue count as samples instead | 300 | 748 | 2,877 | 154 |
| A latency measured against one peer is not reported; a repeated offer is accepted; failed attempts repeat sooner | 300 | 730 | 1,412 | 148 |
| `PeerDelay` in place of both classes | 300 | 806 | 2,665 | 203 |
| Under a local queue a standby may be silent for 1 s, and the handover's timeouts include the round trip | 300 | 753 | 2,818 | 52 |
| The other standby substitutes for one that the link does not reach | 300 | 743 | 1,225 | 60 |

The first guess was that the probes were too rare. They were serial, so each lost one cost 150 ms, and the frames had the same evidence for free. The slowest
seeds had another cause: once a standby was removed, the other measured its own latency against the throttled machine alone, and both looked equally slow.

## Left open

With the sweep's random clusters, 10 of 400 seeds with a throttled machine still miss the 2 s. Their link carries about half of the traffic, or frames are large, so the
successor cannot catch up through it; [the failure model](../docs/failure-model.md#beyond-that) lists this case. Suspecting the local link as soon as no peer acknowledges in time
also gave 10 of 400, and was dropped. The standbys would have to take over from a primary that they still hear. Until then the sweep throttles only a standby.
[throttled-primary.md](throttled-primary.md) continues from here.

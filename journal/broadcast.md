# Broadcasts

A match must publish immutable HTTP segments after a delay, continue through a failover, and cost its nodes at most 5% more CPU time.

## Who encodes

| Option | Verdict |
| --- | --- |
| A relay that joins as a spectator | Not built. It loses views, so a second relay produces other bytes, and it needs a failover of its own. |
| The primary, which replicates the segments | Not built. It sends more than the frames do, and a segment in progress dies with it. |
| A thread that replays the journal | Not built. It costs the worker nothing, but repeats each tick's work, and needs a game process for input frames. |
| Every replica copies its world, and encodes the copies in the background | Chosen. A segment is a function of saved ticks, so no replica coordinates with another. |

The price is that each view is encoded three times. A broadcast therefore has 20 views per second by default, which also divides the
audience's traffic by almost three. It shows the whole world because a custom relevance rule runs only in the primary's game process.

## Serving

- The credential is a MAC of the match's id and incarnation under a cluster key, and is in the path. So a cache needs no
  authentication of its own, a reused id gets another URL, and an invalid request costs no lookup.
- A node holds a request for up to 3 s, longer than a segment. Polling would have made a cached 404 delay a segment by up to 2 s.
- Control planes exchange segments, so no worker carries them. Concurrent requests share one search of the replicas.
- A delay runs from the moment at which a replica learns that the segment is saved, and travels as a remaining time. No two clocks
  are compared, and transit only adds to it.

## What the independent check found

A node that was cut off from its peers answered "over" for a segment that it lacked, and a cache would have ended every viewer.
"Over" and "expired" now need answers from the replicas. With one standby, two takeovers in one segment left no replica that had all
its ticks. That remains: closing it would put the unfinished segment into each seed. A new replica's node now starts copying at its
first tick instead of after its first segment.

## The 5% is missed at the default rate

Measured on real processes, with 5,000 viewers. `docs/broadcast.md` has the final runs: a median of 9.9% at 20 views per second, and
4.3% and 5.0% at 10. The default stays at 20, because 10 was not judged on a screen.

- Alternating runs with and without the broadcast gave 15% to 26%. That also counted the viewers' disturbance of the same machine, so
  the benchmark now runs both clusters at once.
- A profile of the nodes at 20 views per second has 4.1% of the samples in the encoding threads, and 0.5% in HTTP. The worker's copies
  were not isolated, and are probably the largest part of the rest.
- A branch-free residual loop and a motion loop without reloads took the encoding threads from about 5% of the samples, with one
  viewer, to that 4.1%. The two profiles are not directly comparable.
- The next step would be to encode from the tick history's differences, which would replace both the copy and the comparison of
  whole worlds.

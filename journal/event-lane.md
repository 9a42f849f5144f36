# When to send events

[event-timing.md](event-timing.md) has since replaced the wait of 1.5 ms and the late repeat.

## The problem

An event may leave only once it is saved, which is about a millisecond after its tick is replicated, so it
just misses that tick's snapshot. The target is a p99 event lag of 68 ms on the default link, where a sender
without a disk reaches about 59 ms. Resend timers are out: libraries that use them take 130 to 500 ms. So every
unacknowledged event is repeated with each tick, and the question is only the first sending.

## Policies

Simulated: `scenario sim scenarios/peak.toml --set match.count=4`, 20 events per second. Event lag is in ms,
and includes up to 7 ms until the client's next frame.

| Policy | p50 | p99 | p99.9 | kbit/s | Extra datagrams per client and tick with events |
| --- | --- | --- | --- | --- | --- |
| With the next tick | 27.0 | 81.3 | 110.0 | 667 | 0 |
| At once | 12.8 | 64.5 | 90.7 | 684 | 1 |
| At once, and again half a tick later | 12.7 | 63.2 | 83.2 | 700 | 2 |
| **Snapshot waits up to 1.5 ms for the fsync; otherwise at once** | 10.6 | 64.2 | 92.4 | 669 | 0 |
| The same, and again half a tick later | 10.6 | 63.1 | 82.5 | 686 | 1 |

Waiting for the next tick misses the target. The half-tick repeat was expected to gain 3 ms at p99 and gained
1 ms, and 8 to 10 ms at p99.9. About 28% of ticks have events, so at 4 µs per datagram it costs about 70 µs per
match tick and a wake-up (extrapolated), which is 7% of a match's CPU budget. It was added in 6deacee and
removed in f8d2355.

The margin at p99 is thin for a reason. By the loss model, about 0.9% of events are lost in four consecutive ticks, so p99 lies at
the top of the band of those that arrive with the fourth. A slow fsync shortens the time that those four cover
and moves p99 into the next band: three real runs of `peak` on a machine whose disk and cores were busy measured
68.4, 72.2 and 70.1 ms, with p50 at 15 to 16 ms.

So events that missed their tick's snapshot are repeated once more, 58 ms after their tick, to clients that lose
at least 2%. With a 3 ms fsync (simulated, two matches), p99 fell from 67.6 to 64.3 ms and p99.9 from 88.5 to
82.0 ms, for 17 kbit/s. It costs nothing while the disk is quick, and is off while the worker is overloaded. A real
run of `peak` afterwards had 65.0 ms, but with a quicker disk (p50 11.9 ms), so it does not isolate this change.

## Where events ride

Small blocks are the start of the snapshot's payload, within its first shard. They cost no datagram, keep the
shards equal for segmentation offload, are covered by parity, and are readable if the other shards are lost. A
copy in each shard was not built: outages take all shards together.

[event-backlog.md](event-backlog.md) has since replaced the next rule.
A backlog larger than that takes datagrams of its own, up to 70% of the client's budget per tick, and a round
that does not fit continues in the next tick. With 200 events in one tick at a 200 ms round trip
(`event_storm`), event lag is 67.6 ms at p99 and 84.2 ms at p99.9 (simulated).

Under a CPU limit, new events still leave at once, and repeats ride only with snapshots, because a datagram
costs about as much as the snapshot that was saved.

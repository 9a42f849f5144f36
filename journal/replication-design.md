# Replication design

## Problem

A match must survive the loss of its machine within a fraction of a second, and nothing that a
player has seen may be rolled back. Replication sits inside the view lag, where scheduling,
simulation, replication and encoding share about 2 ms. It also runs 60 times per second for every
match, so each message and each timer wake-up counts against the matches per core.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not, or why |
| --- | --- |
| Checkpoints, restored after a failure | Rolls back up to one checkpoint interval, and takes seconds. |
| Asynchronous standby | No added lag, but players see ticks that the standby lacks. After a failover their baselines and acknowledged inputs would be wrong. |
| Raft among the replicas of each match | Needs no etcd for a failover. But it cannot run with two replicas, it persists votes on the failover path, and membership changes, which are the common event here, are its hardest part. |
| Ownership by an etcd lease | The shortest lease is 1 s, and a paused holder does not know that it has lost the lease. |
| Primary and standbys, with the membership in one etcd key | One round trip to the faster standby per tick, no store traffic in steady state, and the same code for 0, 1 or 2 standbys. A failover needs etcd. |

docs/replication.md has the rules. The decisions below are the ones that the rules left open.

## The log is one byte stream

A frame is usually under one datagram, but 4,096 events of 512 bytes make 2 MiB, and the peer link
delivers a message whole or not at all. With frames as the unit of transfer, that would have needed a
second protocol for large frames. Instead the log is a byte stream with global offsets, copied in
slices of up to 4 KiB. Streaming, retransmission and the fetch during a takeover all use
`FrameLog::append_slice`.

The first version dropped slices that arrived past a gap, on the guess that links between servers do
not reorder. The randomized test found two seeds in which a match never recovered: with 10%
loss, 20 ms of reordering and a frame of up to 90 kB every 50 ticks, each round trip delivered too
few slices in order. The replicated tick stalled, the standbys sealed, the primary re-elected itself,
and the cycle repeated every 550 ms. Keeping up to 64 early slices fixed both seeds.

## No timers in steady state

Frames are the heartbeats. Each deadline (heartbeat, retransmission, suspicion) moves with every tick
and is never reached. A test asserts the exact cost of one second at 60 ticks/s with two standbys:
240 messages, no timeout and no store request. A standby sends an extra message only when an fsync
completes that an event is waiting for.

## Nothing is sealed before the store and the other standby have answered

A standby already has the configuration from its primary, so a takeover could skip the read and save
a few milliseconds. But a seal can be undone only by a new term, which needs the store. A primary
that paused for 150 ms during an etcd outage would stop its match until etcd returned. The read
stays, and a vote between the standbys runs at the same time. For the same reason, a handover stops
ticking only after a read has just succeeded.

## Committed configurations travel in messages

Any message may carry the sender's newest configuration, and the receiver treats it like a read. A
deposed primary or a removed standby thus discards itself on its first contact with a peer, and the
successor of a handover starts without a read of its own.

## What the tests found

| Found by | Fault | Fix |
| --- | --- | --- |
| Replicas alone | One standby died; the other was sealed while behind the replicated tick. No proposal could name a live holder of `min_tick`, and a sealed standby cannot catch up, so the primary waited forever. | It re-elects itself with the listed standbys unchanged. |
| Replicas alone | With one standby, a candidate on a slow link gave up on its spare after 300 ms and deposed a live primary, although it could release nothing alone. The match stalled for 2.04 s. | A candidate never proposes an empty set of standbys. |
| Sweep | A draining standby took over after a game crash and handed over before its first tick. The eviction was lost, and the same input crashed the next primary. | A primary runs one tick before it hands over. |
| Sweep | A primary handed over to a standby that was listed a moment earlier, which the clients did not know yet. | A successor must have been listed for 700 ms. |
| Sweep | A spare whose seeder was paused kept its worker from taking another replica of the match for 10 s. On three machines, the takeover had no other spare. | Only members count as a worker's replica of a match. |
| Sweep | The single crash notice was lost on a lossy link, and the input crashed the next primary too. | The notice is sent in five datagrams. |

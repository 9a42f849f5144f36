# Path MTU discovery

## The problem

Every datagram had at most 1,200 bytes, and the arena's snapshots have 1,100 to 1,500. Most took two datagrams, and on
real machines the packet rate is the first limit. A fixed size of 1,452 bytes would lock out players behind tunnels. The fixed
1,200 locked some out already: at an MTU of 1,100, a client stayed `connected` and never got a view.

## Design

`PathMtu` follows RFC 8899, with three changes for a stream of snapshots.

**Probes carry no data.** Padding a real snapshot would save bytes, but each failed probe would lose that snapshot, and a
path with an MTU of 1,280 fails every larger probe. A probe is followed by a 19-byte datagram. If only that arrives, the size was the cause;
if neither does, it was an outage, and the probe does not count.

**The fall comes first and the proof later.** The RFC confirms a black hole with three timed probes, which takes seconds.
Here, 1,200 bytes cost only a few more datagrams, so a suspicion is enough to use them. The link report got a mask
of the last 16 packets (2 bytes, 1 kbit/s of uplink). A loss is excused by a later arrival of at least its size, and three unexcused losses are
a suspicion. After an ordinary outage, the datagrams in flight excuse them within a few ticks. The sizes are compared exactly: with
size classes, a limit inside a class would be excused by that class's smaller datagrams for ever.

**A table of eight sizes replaces the binary search.** The first probe has the largest size, which most paths carry.
After a failure, the search climbs one size at a time, and needs no upper bound. The index takes three bits, which fit into a
byte that the standbys already got for each seat.

## Gain

Simulated, `scenario sim scenarios/peak.toml --set match.count=2 --set link.mtu=N`, with the send policy of that day. 1,228 is the former fixed size.

| MTU | Size found | Datagrams/s | kbit/s | View lag p99.9, ms | Join p50 / p99, ms |
| --- | --- | --- | --- | --- | --- |
| 1,100 | 1,024 | 108.1 | 672 | 99.9 | 868 / 1,829 |
| 1,228 | 1,200 | 95.8 | 664 | 99.2 | 299 / 528 |
| 1,280 | 1,252 | 93.7 | 664 | 99.4 | 299 / 528 |
| 1,420 | 1,372 | 89.1 | 665 | 98.9 | 299 / 528 |
| 1,500 | 1,452 | 85.8 | 660 | 99.6 | 299 / 528 |

On thin links (`near_capacity`, seeds 1 to 3), probes lower the datagram rate from 106 / 108 / 106 to 92 / 96 / 94, and the p99.9 view lag
goes from 182 / 181 / 180 to 193 / 182 / 184 ms. In `stale_baselines` it is 159 / 156 / 159 without probes and 159 / 155 / 159 with them.

## What a bad path costs

Simulated, in `tests/sessions/path_mtu_test.cpp`.

| Path | Cost |
| --- | --- |
| A tunnel, or a client with a 1,200-byte buffer | No snapshot; at most 6 probes in the first 30 s |
| Shrinks from 1,452 to 1,252 bytes, round trip 40 ms | 4 snapshots |
| The same at 200 ms | 12 or 13 snapshots, which is one round trip |
| The same at 250 to 350 ms, with snapshots of 7 to 10 kB | 24 to 35 snapshots |
| Shrinks below 1,200 bytes | About a second, as a join on such a path |
| MTU 576 | `path_mtu_too_small` after 6.6 s |

The goal for a shrinking path was a few snapshots. No sender can learn of it in less than a round trip. Only sending some
snapshots small all the time would do better, and that gives the gain away.

## Each rule by itself

| Without | Result |
| --- | --- |
| Falling back on overdue datagrams | 53 to 67 lost snapshots in place of 24 to 35, and 16 in place of 12. It matters only if no datagram at all passes: a small delta grows until it splits into shards that do, and a datagram of events reveals the losses too. |
| The size in the hints | At an MTU of 796, the first view after a promotion takes 706 ms in place of 55. At 1,500, the new primary starts at 1,200 bytes. |
| The small probe after 250 ms | On a 768-byte path, a match that ends with 50 or 60 unacknowledged events does not deliver them. They fit the tail, every datagram repeats it, and nothing arrives that could reveal the losses. |

## Failures and wrong guesses

- The first version probed only with ticks. Once the sweep drew MTUs, 3 of 3,000 seeds ended with `too_far_behind`: an ended session
  sends its last events without ticks, and never learned the size.
- It counted losses of any size. A machine throttled to 300 kbit/s lost 150-byte snapshots, sent probes because of them, and in 1 of 100 seeds
  a handover became a takeover. Datagrams of up to 548 bytes are now ignored, and a game with small snapshots sends no probe at all.
- Probes into the stalls of a cellular link raised the 75th percentile of view age in one test from below 450 ms to 453 and 467. The search now waits for a
  calm link, and the small probe is left out while small datagrams flow anyway.
- A probe and its small successor form one GSO message. If the probe exceeds the device's MTU, kernels that answer `EINVAL` would have made the
  fallback switch GSO off for the whole worker, because one segment could be sent alone. It now requires that all can.
- The first test of a black hole on real sockets saw none: a veth device passes a GSO message whole, whatever its MTU is.
- Clients now send at most 768 bytes. Their datagrams are that large only with a backlog, so discovery for the uplink would gain nothing.

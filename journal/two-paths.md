# Two paths for one client

## The problem

On one link with 10% outages, even an ideal sender has a view lag of 93 ms at p99.9, and Tickwire is within 4 ms of that. Only a second
link with other outages can go lower. Views also froze if a device's one downlink failed while its other interface worked.

## The design

Every mechanism of the sender that detects a loss compares packet numbers: the estimator, the path MTU, event blocks and chained snapshots.

| Question | Options | Choice |
| --- | --- | --- |
| Packet numbers of the downlinks | One sequence, or one per path | One per path, with its own key. The estimator and the MTU search then run unchanged for each path. With one sequence, the other path's datagrams would look lost. |
| Event blocks and chains | Track a path per block and per chain entry, or keep them on one path | One *main* path. The other takes only snapshots against the acknowledged view, which need no loss detection. An exchange of roles forgets the packet numbers. |
| Packet numbers of the uplinks | One sequence, or one per path | One. A slower path would otherwise move the baseline back to a view that the client has dropped. A forged datagram also cannot make the server allocate a second link. |
| The client's datagrams | Alternate, or send on both | Both. The client then needs no state of either path, and input lag at p99 falls from 72 to 29 ms. It doubles the datagrams that the server receives from such a client. |
| How the receiver learns the path | An argument of `handle_datagram`, or a bit in the type | The bit, which is authenticated. An engine only has to choose the socket when it sends. |

A client with one path costs the server a few null checks per tick, and no memory beyond a pointer.

## When to leave the slower path

Simulated: `scenarios/two_paths.toml` with one match, 20 s and one seed. View lag is p50 / p99 / p99.9 in ms, relative to the faster path.

| Extra round trip, ms | Always alternate | Render age p50 | Only the faster path | Render age p50 |
| --- | --- | --- | --- | --- |
| 0 | 16 / 43 / 74 | 113 | 16 / 72 / 96 | 140 |
| 20 | 21 / 51 / 80 | 123 | 16 / 72 / 97 | 140 |
| 40 | 25 / 58 / 91 | 133 | 16 / 72 / 98 | 140 |
| 60 | 26 / 65 / 91 | 141 | 16 / 72 / 98 | 140 |
| 100 | 26 / 79 / 97 | 157 | 16 / 72 / 99 | 140 |

From 33 ms on, the slower path's snapshot arrives after the next one, so the median view is 9 ms older. What the player sees, the render age,
breaks even at 60 ms. The limit is 50 ms.

## What failed

- The roles were first exchanged only when a datagram arrived on the other path. A tick between the main path's timeout and that datagram was
  skipped, because a silent link gets 20 snapshots per second. The roles are now also checked before each tick's plan.
- With the same outages on both paths, one seed had a p99.9 of 114 ms. Each path carries only three datagrams per sample of the budget. If an outage left
  just a reordered one, its delay passed for a queue and the losses for the capacity, and the rate fell from 280 to 8 kB/s. A first sample with a
  short delay and heavy loss now lowers the rate only to what was being sent. That seed then had 94 ms. One path can meet the same case.

## On real processes

One match on four nodes, 20 s, with a kill of the primary after 10 s. The machine was overloaded, and the bots reported that they were short of CPU time.
The lags exclude the 2 s after the kill. With them, the last two rows have a p99.9 of 97 and 78 ms.

| Paths | View lag, p50 / p99 / p99.9 | Longest gap at the failover | kbit/s down | Violations |
| --- | --- | --- | --- | --- |
| 2 | 17 / 46 / 87 | 161 | 466 | 0 |
| 1 | 18 / 73 / 96 | 146 | 535 | 0 |
| 2 | 18 / 46 / 78 | 96 | 473 | 0 |

## The bytes miss their goal

`two_paths.toml` allows 410 kbit/s, and one simulated match of its full length takes 435. A depth of one less would meet that, but had a p99.9 of 86 ms in a model.

## Not built

- Sending each snapshot on both paths. A model gave 55 ms at p99.9, for twice the bytes.
- Using a much slower path for copies during an outage of the faster one. The server learns of an outage a round trip late, when most are over.

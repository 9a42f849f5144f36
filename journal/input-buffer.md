# The input buffer

## The problem

Every input must be applied once and in order, no client may gain speed, and other players should see one
step per tick. Jitter and loss work against the last, and a buffer that hides them adds input lag.

## Design

Inputs name no tick. Each tick gives a player one credit and each input takes one, so an early input waits and
a late one uses a credit that was left over, at most three per tick. That one rule gives the speed limit, the
buffer and the catch-up. Credit that stays unused for 12 ticks although inputs arrive is forfeited: otherwise a
client's hitch would disable its buffer for good. A new primary recomputes the credit from the seat's sequence
and the tick, so none of this is replicated.

The server measures how early inputs arrive, and the client lengthens or shortens its input period by that
lead per second. The remaining choice is the target lead.

Simulated with the session test harness: 8 players for 60 s, a 100 ms round trip, 0 to 10 ms of jitter, 1%
reordering. Input lag is in ms.

| Target lead | No loss: lag p50 / p99 | Ticks with exactly one input | 10% outage loss: lag p50 / p99 | Ticks with exactly one input |
| --- | --- | --- | --- | --- |
| 0 | 7 / 24 | 50.6% | 17 / 73 | 43.5% |
| 17 ms | 23 / 24 | 99.5% | 23 / 73 | 88.0% |
| 33 ms | 39 / 40 | 100.0% | 39 / 73 | 93.9% |
| **2 ms + 2.5 mean deviations, at most 25 ms** | 15 / 31 | 97.9% | 22 / 72 | 86.0% |

The adaptive target saves a clean link 8 ms and gives a lossy one about one tick. No small buffer hides outages,
and p99 is the same for all four, because the outages decide it.

## The block is written newest first

A datagram repeats about ten inputs, of which the server usually lacks one. With the newest first and each a
difference from its successor, the server decodes one input and stops. The uplink is 60 kbit/s on `peak`.

After a blackout, 128 pending inputs at 60 datagrams per second would exceed a 256 kbit/s uplink. So each 24 pending
inputs add 17 ms between datagrams. That was first a tick per 400 ms, which [failed at 20 ticks/s](old-matches-and-long-faults.md).

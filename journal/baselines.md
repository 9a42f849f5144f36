# Baselines

## Problem

The server assumed that an acknowledged view stays usable, and the client only tried to keep it. The age of a baseline was also
counted against the server's history when the next snapshot was *sent*, so a slow transfer made its own tick useless. Both ended in
full snapshots ([one](bugs/evicted-end-of-log.md), [two](bugs/transfer-outlasts-history.md)). `format/baseline_rule.h` now states
the rule for both ends.

## A transfer that outlasts the history

Only the last option was built. The others were rejected by reading the code.

| Option | Verdict |
| --- | --- |
| A longer history while a transfer runs | No bound is long enough. Spawn ages have 8 bits, and the encoder's arrays are indexed by age. |
| Keep a copy of the world as a baseline | Needs a second encoder path that compares two worlds, and the spawns in between. |
| Send the stream's chunks since the transfer, and all direct columns absolutely | One direct column makes that as large as its whole type, and it changes the format. |
| Encode a chained delta every 48 ticks, and queue it in the session | No change of the format, the encoder or the client. |

A queued delta is kept until it is acknowledged. Its baseline has left the history by then, so a loss would otherwise cost a full
snapshot. Only the lost delta is sent again. The first version resent all later ones too, and waited for a clear link
between them: on a [marginal link](bugs/marginal-link.md) the median view age was then 1,956 ms, against 680 now. After two losses in a row, all
reported deltas are sent again: with one per round trip, a client had not caught up 2 s after an outage of 200 ms, and now takes 0.6 s. The session leaves this mode once the acknowledged tick will stay in the history for two more intervals.

Simulated, with 32,400 objects at 128 ticks/s, of which 40 move. Each cell covers round trips of 40 and 200 ms, with three runs each.
The load gives every object a new value.

| Link | First view, s | View under 250 ms old, s | The same after a load, s | Views/s afterwards |
| --- | --- | --- | --- | --- |
| 300 kbit/s | 9.2-9.8 | 10.8-12.4 | 7.7-17.4 | 112-127 |
| 300 kbit/s, 10% loss | 9.4-20.7 | 10.6-24.1 | 7.9-22.2 | 113-121 |
| 1 Mbit/s | 4.2-4.6 | 4.7-5.3 | 2.0-2.4 | 126 |
| 1 Mbit/s, 10% loss | 4.2-4.8 | 4.8-5.3 | 2.3-7.6 | 106-118 |
| 3 Mbit/s, 10% loss | 0.9-7.3 | 1.0-7.4 | 1.0-2.1 | 109-119 |

The doubled times are transfers that had to be repeated. Shards are not retransmitted, so a large snapshot that loses more than its
parity covers starts again.

# Where the view lag above the ideal sender goes

Above 90 ms, the lag consists of two outages in a row, and its tail is flat. So 10% more frames above the bound move the p99.9 by about 3 ms.

## The worker

Real, `peak_failover` with 32 matches, on an AMD EPYC VM whose host withheld 0.4 s of CPU time. One run, before the changes below, with a temporary
trace of every task. The view lag was 108.7 ms, and the ideal sender's 94.6.

| Delay from a tick's scheduled time, ms | p50 | p90 | p99 | p99.9 |
| --- | --- | --- | --- | --- |
| Start, in the steady state | 0.3 | 1.9 | 3.5 | 4.0 |
| Release, in the steady state | 1.4 | 3.1 | 6.9 | 9.5 |
| Release, in the 2 s after the failure | 2.1 | 10.1 | 23.2 | 54.7 |

In the steady state, the survivors spent 30% of their time on encoding, 19% on sending, 11% on ticks, 7% on inputs and 17% on the rest, and were idle for 16%.
The guess that the order of tasks or the wait for a standby costs much was wrong: the least possible release delay is about 1.3 ms, and the median is that.

The last ones are late for two reasons. A match that has been taken over needs about 50 ms more for its encodes of the first second, for standalone
chunks and new code tables. And one survivor had nine matches, and shed snapshots, which [assigned successors](takeover-balance.md#successors-assigned-in-advance) address.

## The snapshots

An idle cluster was already 7 to 10 ms above the ideal sender. Simulated, six matches for 20 s, view lag at p99.9 in ms by seed:

| Repeats in a snapshot | Seed 1 | Seed 2 | Seed 3 | kbit/s |
| --- | --- | --- | --- | --- |
| The ideal sender | 94.2 | 97.3 | 92.4 | |
| The depth that the client asks for | 101.7 | 104.0 | 102.9 | 542 |
| Up to two more, within the first datagram | 100.8 | 102.9 | 100.1 | 563 |
| **As many as fit the first datagram** | 100.3 | 102.7 | 99.6 | 573 |
| All chunks since the baseline | 100.0 | 101.1 | | 618 |
| All chunks as soon as an acknowledgement is overdue | 103.0 | 105.0 | | 551 |

The last row is worse, probably because the snapshots that end an outage then need two datagrams. Filling took a link with a varying rate below 20 snapshots/s, so
it applies only to links that have not been full for 3 s. It trades 6% of the bytes on bursty links for 2 ms.

## Result

Real, at 242c8218, with no client excluded and three seeds each. The files are `peak_failover` for 25 s with a paused node, the same with a fifth of one node's time
stolen in stalls of 15 ms, and `double_failure`.

| Run | View lag p99.9, ms | Snapshots/s | Takeover gap p50; p99, ms | Event lag p99, ms | Withheld CPU time, s |
| --- | --- | --- | --- | --- | --- |
| A paused node, 36 matches. The bots ran 17 to 20 ms late at p99. | 105.6, 106.6, 105.9 | 58.4 | 66 to 75; 152 to 173 | 96 | 0.2, 0.9, 0.2 |
| A noisy node, 30 matches | 101.2, 100.6, 99.7 | 59.9 | 51 to 66; 120 to 134 | 92 to 94 | 0.1, 0.3, 0.2 |
| `double_failure`, with its exclusions | 101.5, 96.7, 107.8 | 59.9 | 94 to 125; 169 to 237 | 69 to 77 | 0.1, 0.1, 35 |

The bound of 100 ms is missed. The ideal sender leaves about 6 ms, of which the release takes 1.5 and a full datagram on a link of 10 Mbit/s 1.

One further run of `peak_failover` with 32 matches lost 49 s to its host, and had 297 ms. Its trace shows only 25 matches, so workers that were behind probably refused the others.

A healthy cluster had no takeover in ten match hours: simulated, 40 matches of one costly player on five nodes, with 2 ms and 1% loss between them.

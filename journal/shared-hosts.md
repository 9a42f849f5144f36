# Load control on hosts that withhold CPU time

## Problem

On 22 real VMs whose hosts withheld 0.2 to 4.4 of 8 cores, view lag at p99.9 was 1.3 s at five matches per worker, and 6 s at ten, with 114
schedule resets. The logs showed four causes.

1. Load control had no feedback. Its costs are medians and lower quartiles, which miss stalls. One worker ran 1 to 2 s behind its schedule, and
   raised its rate to 60 meanwhile, because catching up makes each tick cheaper.
2. Clients probe the standbys after a stall, and while ticks are late. The planner took that for an unreachable primary, and handed over to
   any standby, whatever its load: 37 and 157 times, without a network fault.
3. One stall emptied a machine. Its primaries were taken over, its standbys replaced, and it counted as slow for 15 s. After that no
   handover could reach it, because it had no standby. One such machine stayed empty for 40 s while others shed snapshots.
4. Takeovers moved matches to workers that were already overloaded, whose late heartbeats caused the next ones.

`scenarios/shared_hosts.toml` reproduces this in the simulator. With 50 matches, its healthy workers are about full. With 90, they cannot
even keep 20 snapshots/s.

## Changes

Simulated, seeds 1 to 3. Each row includes those above it.

| Change | 50 matches: view lag p99.9, ms | Snapshots/s | 90 matches: view lag p99.9, ms | Client-seconds below 20 snapshots | Schedule resets |
| --- | --- | --- | --- | --- | --- |
| Before | 180, 1,629, 157 | 47, 44, 51 | 3,935, 3,964, 5,302 | 3,216, 3,148, 3,300 | 27, 99, 124 |
| [Assigned successors](takeover-balance.md#successors-assigned-in-advance) | 176, 1,915, 171 | 47, 47, 50 | 2,965, 4,054, 5,188 | 3,770, 3,329, 3,026 | 31, 71, 128 |
| A standing backlog sets the minimum rate, stops admission and starts handovers. Probes do not count after a pause or during a backlog. | 172, 371, 162 | 46, 47, 50 | 853, 1,296, 2,215 | 3,488, 3,138, 2,964 | 0, 0, 14 |
| A loaded worker moves a standby to a lighter one. | 163, 345, 162 | 46, 47, 50 | 1,316, 792, 2,897 | 3,235, 2,961, 3,098 | 0, 0, 26 |
| One takeover marks a machine for 2 s instead of 15, the search includes machines that have failed, and an overloaded standby uses the whole timeout. | 312, 185, 168 | 54, 56, 54 | 427, 470, 1,870 | 500, 400, 660 | 0, 0, 9 |
| A further stall extends that mark to 15 s, which a test of a machine that keeps stalling needs. This row also has a newer codec. | 185, 432, 257 | 51, 52, 52 | 445, 389, 2,194 | 344, 752, 653 | 0, 0, 12 |

Moving standbys gained nothing by itself, because the only idle machines were the ones that the search avoided.

## Decisions

- **The backlog is the lowest tick delay in 200 ms, and zero if the worker was idle.** The mean or the maximum would react to one stall, and
  to one match whose game or link is slow.
- **A worker that is over 100 ms behind sends fewer than 20 snapshots/s.** It broke that minimum before too, since its ticks ran slower than
  real time. At 10 snapshots/s a view is at most 100 ms older, while a backlog grows to seconds.
- **The balancer's offer for a slow machine stays** beside the move planner. It is the only rule that moves one match at a time, and that asks
  the receiver. The moves of cause 2 show what happens without both.

## What is left

View lag stays far above 100 ms for the clients of a machine that loses half its time: detection takes 200 ms, the first offer 300 ms more,
and a receiver takes one match a second. A worker whose ticks alone do not fit, and whose peers are full, still falls seconds behind.
These rules have not been measured on the real VMs.

## A delay of the whole network

If all machines got 40 ms at once, 11 matches moved in 20 seeds. A machine's score rose before its peers had measured the delay, and then fell only
slowly. Now a peer also reports the delay of its frames, and the score is reset once a peer reports the same latency: 3 moves in 40 seeds.
Ignoring the samples of a peer whose frames are late was worse than before, with 48 moves in 30 seeds, because the score then never fell.

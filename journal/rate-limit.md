# How far a worker lowers its snapshot rate

## Problem

32 to 36 matches on four cores, a mean load of 0.77, held 60 snapshots/s in only half of the real runs. The
limit had the steps 60, 40, 30 and 20, fell at a projected load of 0.9, and rose below 0.8. So a worker whose
load was between 0.8 and 0.9 never returned from 40/s once a peak had put it there, and an excess of 1% cost
a third of all snapshots. The peak after a failover is such a peak: seeds count as the cost of messages
for a second.

## Options

Simulated: `density.toml` with 45 moving objects besides the players, a kill at 1 s and 12 s measured. The
simulator's costs of release 0.1.0 were scaled, to set the load. Each cell is one run of seed 31: mean snapshots/s,
and view lag p99.9 in ms.

| Limit | Costs x0.62 | x0.68 | x0.74 | x0.80 |
| --- | --- | --- | --- | --- |
| Four steps, down at 0.9 and up at 0.8 | 59.9, 101.5 | 50.3, 117.5 | 50.2, 116.8 | 45.6, 122.1 |
| Any whole number, down at 0.90 | 59.9, 101.5 | 59.6, 102.6 | 55.8, 106.5 | 50.9, 116.7 |
| The same at 0.95 | 59.9, 101.5 | 59.9, 102.3 | 58.3, 104.2 | 54.4, 108.6 |
| The same at 0.98 | | 59.9, 102.3 | 59.8, 102.3 | 56.1, 106.3 |

A skipped snapshot costs more lag than the queueing that it avoids: at 0.98, the tick start delay was 1.8 ms at
p99. Real costs vary more than simulated ones, so the threshold is 0.97. With fine steps the limit needs a
hysteresis of only 0.015, and a raise that falls short is followed by another.

| Further option | Judgement |
| --- | --- |
| Lower the rate by the tick start delay | Not built. A primary that is a tick behind already skips snapshots, and a late wake-up on a shared host is not cured by a lower rate. |
| Lower it only while the last two 100 ms were saturated | Chosen, for an excess below 1.05. A stall of 50 ms raises the mean costs by 5% after it has ended. |
| Raise it by the promised load, as before | Dropped. Empty seats kept the rate low for a minute, and a join lowers it at once anyway. |
| Raise it at once after a refusal | Dropped. Each refusal must be at 20/s, so a backend's retries would switch a full worker between 20 and about 35. |

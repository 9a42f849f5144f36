# Faults on real machines

## Problem

`scenario run` shares one kernel, one clock and one page cache. It cannot lose unsynced writes, its
partitions are a flag in our own socket layer, and a killed node's peers get an immediate error from
etcd where a dead machine gives silence. The simulator has all of these, but as we imagined them.

## Set-up

Measured on real processes at commit c62577f, on nine AMD EPYC VMs joined by tunnels with an MTU of
1,500 bytes and round trips of 1.4 to 1.6 ms. Six had 4 cores and one single-threaded node each, and
three of those also ran etcd, which is the unfavourable layout. Three with 8 cores each ran a shard of
`tickwire bots`: 12 matches and 768 players in all, on 10% burst loss at 40 to 200 ms, with churn, for
120 s. Each shard was checked on its own machine against the five surviving disks, in 5 to 6 s, and
`tickwire check` merged the three results.

| time | fault | worst view lag |
| --- | --- | --- |
| 14 s | power loss of a machine with the etcd leader, back after 3 s | 1,052 ms |
| 28 s | the next etcd leader's machine cut from everything for 5 s | 756 ms |
| 42 s | a machine paused for 4 s | 224 ms |
| 54 s | a machine cut from nodes and etcd, but not from players, for 5 s | 223 ms |
| 67 s | a machine destroyed with its disk | 273 ms |
| 82 s | a machine with an etcd follower hears everything and reaches no one for 4 s | 452 ms |
| 95 s | power loss of a machine without a primary, back after 3 s | no effect |
| 108 s | the etcd leader's machine paused for 3 s | 786 ms |

## Result

The first run passed, and was not repeated.

| figure | with faults | 12 s without faults |
| --- | --- | --- |
| inputs, event deliveries and views checked | 5,785,745; 1,933,163; 4,832,077 | 817,309; 274,411; 736,480 |
| violations, aborted matches, disconnects | 0 | 0 |
| primary changes | 33 | 0 |
| failover gap: p50, p99, max | 148, 884, 1,250 ms | |
| view lag: p50, p99, p99.9 | 21.8, 81.6, 112.2 ms | 20.1, 75.7, 100.0 ms |
| ideal sender: p50, p99, p99.9 | 14.4, 70.0, 93.2 ms | 14.3, 69.8, 92.4 ms |
| mean snapshot rate | 56.3/s | 60.0/s |
| uncertainty of the scheduled times | at most 1.5 ms | at most 1.5 ms |

Every client resumed within 2 s. View lag with faults misses 100 ms: a takeover moves primaries and
nothing moves them back, sending through the tunnels is expensive, and the busiest workers lowered
their rate to 40 snapshots/s at a load of 0.88.

## What one machine had not shown

- **A silent etcd follower cost 200 ms.** The takeover's first read went to the member on the dead
  machine and waited for its timeout. On loopback a killed member refuses the connection at once.
  Reads now go to a second member after 25 ms, which has not been retested on real machines.
- **A slow takeover was followed by a needless handover** 420 ms later, because clients were still
  probing ([measurement method](measurement-method.md)).
- Three of the eight faults hit the etcd leader, since each election moved it to the next victim. An
  election takes 500 to 800 ms, so a 250 ms failover needs etcd on machines of its own.

## The clock offset

View lag needs each match's scheduled times on the bot machine's clock. The wall clocks of these
machines agree only within tens of milliseconds, which is more than the figure of interest. Estimating
from the game's own traffic would pass through the link model's jitter, and would hide a constant
delay in the server.

A status request returns the match's elapsed time, taken between the request's departure and its
answer. That bounds the start on the local clock, whichever machine is the primary. The intersection of
eight such bounds left 0.9 to 1.5 ms either way, about half of the round trip, which is the limit
without assuming symmetric paths. A last sample after 128 s showed no drift beyond that.
Under heavier load this was not enough; see [from 12 to 50 machines](scale-runs.md).

## A second run

At 7e6b572, with the same layout, but two workers per node, bot machines of 6 cores and 150 s. It was run once. The nine faults were two
power losses, a cut from everything, a pause of 12 s, a cut from the cluster, a one-way cut, 45 ms of added delay, a destroyed
machine, and a cut from the players. Two of them hit the etcd leader.

| figure | value |
| --- | --- |
| inputs, event deliveries and views checked | 7,280,101; 2,430,883; 6,414,575 |
| violations, aborted matches, disconnects | 0 |
| primary changes | 33 |
| failover gap: p50, p99, max | 151, 1,101, 1,232 ms |
| view lag: p50, p99, p99.9 | 21.8, 97.6, 311.9 ms |

The longest gaps followed the cut from the players and the loss of the etcd leader. The delayed machine began to hand over
after 0.9 s, and had none of its six matches left after 3.3 s. The p99.9 comes from one bot machine, whose worst lag was 590 and 869 ms in two
seconds without a fault. One server then had five of the twelve matches; whether its tunnel or the bot machine stalled is not known.

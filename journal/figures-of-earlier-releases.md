# Figures of earlier releases

The manual had these tables until 0.5.0. Each was measured on an earlier release, or compares with one. They are quoted with their text.
The C client's cost, the journal tools' times and the figures of an old match were measured again instead: decoding takes a C client 18 to 23 us per
frame on a loaded machine, where the manual still said 6.6 to 9.8.

## Twelve servers, against 0.4.0

The versions ran alternately on the same VMs, with the [method in the manual](../docs/scale.md#twelve-servers). "This version" is db269fbb.

| | 0.4.0 | This version |
| --- | --- | --- |
| View lag p50, ms; an ideal sender has 14.4 | 25.2 / 23.6 / 26.7 | 24.9 / 24.0 / 24.7 |
| View lag p99.9, no client excluded, ms; an ideal sender has 93 | 298 / 192 / 244 | 184 / 156 / 126 |
| The same on the median bot machine | 124 / 117 / 227 | 126 / 115 / 122 |
| How late the bots themselves sent at p99.9, ms | 128 / 98 / 62 | 224 / 208 / 85 |
| Failover gap p99, ms | 402 / 297 / 418 | 334 / 216 / 199 |
| Downlink per player, kbit/s | 683 / 694 / 700 | 590 / 595 / 574 |
| CPU of the node per match tick, us | 1,960 / 1,970 / 2,030 | 2,430 / 2,420 / 2,420 |
| From a tick's scheduled time to its release, mean, ms | 5.3 / 4.8 / 7.8 | 7.1 / 5.8 / 7.0 |
| CPU time that the hosts withheld from the servers, % | 18 / 15 / 24 | 21 / 17 / 20 |
| Violations, aborts, refusals, disconnects | 0 | 0 |

## Without a failure, against 0.4.0

| Run | Version | CPU per match tick, us | Mean snapshots/s | View lag p99.9, no client excluded, ms | Event lag p99, ms | kbit/s per player |
| --- | --- | --- | --- | --- | --- | --- |
| Eight matches for 10 s, with the default cluster and bots, and no fault | 0.5.0 | 2,047 (1,891-2,123) | 60.0 | 99 (98-100) | 66 | 576 (573-576) |
| | 0.4.0 | 1,863 (1,709-1,882) | 60.0 | 99 (97-99) | 67 (66-77) | 651 (650-654) |
| `double_failure`, which kills a primary and a standby | 0.5.0 | 2,303 (2,253-2,339) | 59.9 | 104 (104-106) | 68 (68-69) | 568 (567-568) |

## Other worlds, against 0.4.0

| Match | CPU per match tick, us | The same in 0.4.0 | Memory, MiB | kbit/s per player | The same in 0.4.0 |
| --- | --- | --- | --- | --- | --- |
| Default: 64 players, 2,000 objects, 64 m radius | 1,705 (1,695-1,726) | 1,743 (1,711-1,831) | 21 | 591 | 655 |
| Every object relevant | 1,682 (1,678-1,683) | 1,636 (1,494-1,716) | 21 | 883 | 1,115 |
| The world of `hard_motion.toml` | 2,625 (2,506-2,757) | 2,130 (1,942-2,149) | 30 | 1,471 | 1,584 |
| 8 players | 1,026 (1,025-1,034) | 912 (903-975) | 19 | 507 | 589 |
| 128 players; three matches | 3,035 (2,737-3,100) | 3,005 (2,808-3,236) | 52 | 694 | 749 |
| 128 ticks/s; six matches | 1,689 (1,594-1,730) | 1,567 (1,548-1,708) | 29 | 1,846 | 1,765 |
| Ten times the objects, in an arena of 810 m; three matches | 3,992 (3,575-4,016) | 3,760 (3,714-4,086) | 74 | 1,123 | 1,434 |

## Sockets and AF_XDP in 0.4.0

This table compares normal UDP sockets with [AF_XDP](../docs/deployment.md#af_xdp) in copy mode, on virtual Ethernet (veth)
links with an MTU of 1,500. CPU time includes the kernel's receive work for the nodes. As above, one of five nodes is
killed. **These figures are from release 0.4.0.**

```sh
sudo tickwire scenario run scenarios/peak_failover.toml --set duration_s=10 --veth    # Or --af-xdp.
sudo tickwire scenario run scenarios/density.toml --set link.mtu=1500 --af-xdp
```

| Matches per surviving core | Path | CPU per match tick, us | Mean snapshots/s | View lag p99.9, ms | Runs within all bounds |
| --- | --- | --- | --- | --- | --- |
| 10 (`peak_failover`) | Sockets | 1,611 (1,592-1,613) | 58.9 (58.8-59.2) | 102.6 (101.5-102.8) | 0 of 3 |
| 10 | AF_XDP | 1,347 (1,303-1,352) | 60.0 (59.9-60.0) | 98.5 (98.3-100.1) | 2 of 3 |
| 12 (`density`) | AF_XDP | 1,327 (1,225-1,332) | 58.5 (56.2-59.0) | 103.9 (102.5-111.4) | 0 of 3 |

At 12 the cores are saturated, and the host withheld 4 to 10% of the CPU time. About 300 us of a match tick with AF_XDP are
copies and buffers that only a virtual link needs, estimated from a profile. No real NIC has been measured.

## Input frames and state frames, before game processes

The table shows the CPU time of a whole match, with its primary and two standbys. The game is the arena with 64 players,
made heavier with the scenario key `match.extra_tick_cost_us`. Bold marks the kind that Tickwire selects if the game
declares determinism.

| Game | CPU per match tick, input frames | State frames | Failover gap p50, input frames | State frames |
| --- | --- | --- | --- | --- |
| Arena | 1,670 to 1,840 us | **1,730 to 1,840 us** | 115 to 117 ms | 115 to 117 ms |
| Arena + 0.5 ms | 3,020 to 3,350 us | **2,130 to 2,400 us** | 116 to 131 ms | 116 to 117 ms |
| Arena + 2 ms | 7,680 to 7,940 us | **3,740 to 4,080 us** | 118 to 131 ms | 132 to 133 ms |
| Arena + 5 ms | 17,700 to 18,200 us | **7,600 to 8,000 us** | 136 to 148 ms | 148 to 165 ms |
| Arena with `float_physics` | **2,230 to 2,440 us** | 3,150 to 3,490 us | 114 to 133 ms | 117 to 133 ms |

Each cell is the range of three runs of `tickwire scenario run`, with real processes on an idle AMD EPYC (Zen 5) VM. They
predate [game processes](../docs/game-processes.md#cost) and the [adaptive timeout](../docs/replication.md#failure-detection), so use them only to
compare the two kinds. A run has four nodes of one core each, 1 to 12 matches and one killed node. `--set world.declares_determinism=false`
selects state frames. Forcing input frames for a heavy game needs a modified build, which [the design
journal](state-frames.md) describes.

## The Box2D example in 0.3.0

| Per match tick | Standalone node | Four nodes and a store | Ratio |
| --- | --- | --- | --- |
| CPU, one match | 3,210 to 4,140 us | 4,100 to 5,280 us | 1.24 to 1.28 |
| CPU, four matches | 3,640 to 4,130 us | 4,200 to 4,770 us | 1.15 to 1.16 |
| Sent between nodes | | 6.1 KB | |
| Written to journals | 2.5 KB | 7.5 KB | |

Most of the difference is the store (270 to 380 us with one match, 90 to 100 with four) and the standbys' wake-ups, which cost less
per match as the cluster fills.

A player receives about 620 kbit/s. Over ten kills in a row, the failover gap is 139 to 143 ms at the median and 203 to
208 ms at p99. View lag is 21 ms at the median and 101 to 105 ms at p99.9, where an ideal sender has 92 to 97 ms.

These figures are from release 0.3.0, which had another store and snapshot format, and no game processes. Each is the range of three
runs of these commands, with real processes on loopback, on a 32-core AMD EPYC VM. It
was idle for the table, and ran other work during the kills. The script plays on the standalone node and on the cluster
at the same time. You can pass your own game's program and scenario to the script.

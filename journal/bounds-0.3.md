# The bounds of version 0.3, and what is left

Figures are from real processes unless marked. They were taken at various commits of the release, and each linked entry names its own.

## Missed

| Bound | Measured | Entry |
| --- | --- | --- |
| Play resumes within 2 s, on every seed | 7 of 100,000 seeds resume late, six of them with a slow or throttled machine; 20 more miss the minimum rate or another liveness check (simulated) | [Sweep](sweep-0.3.md#the-last-four-sweeps) |
| A throttled machine hands over in 2 s, in random clusters | 4 of 1,733 seeds with a forced limit fail (simulated) | [Throttled primary](throttled-primary.md) |
| A burst of 700 small matches causes no takeover | A tick 390 ms late and one primary change, in one run on an idle VM | [Late ticks](worker-stalls.md) |
| Half of the capacity constants | 49 of 66 remain, or 92 of 106 by a wider count | [Ablations](capacity-ablations.md) |
| Box2D, CPU against a standalone node, 1.25 (goal 1.1) | 1.28, 1.28, 1.24 for one match with etcd; 1.15 for four | [Replication cost](replication-cost.md) |
| `density`, 1,000 us | 1,322 to 1,351 unchanged; 1,225 to 1,332 with AF_XDP on veth | [Tick cost](tick-cost-density.md) |
| `peak_failover` whole, on veth | 0 of 3 runs with sockets, 2 of 3 with AF_XDP | [Tick cost](tick-cost-density.md) |
| Real machines, p99.9 view lag of 100 ms | 110 to 118 ms pooled, 107 to 114 on the median bot machine | [Real machines](real-machines-0.3.md) |
| `peak`, goal of 600 kbit/s | 652 (simulated) | [Send policy](send-policy.md) |
| `lte`, goal of 100 ms above the ideal sender at p99 | 96 to 136 ms (simulated) | [Send policy](send-policy.md) |
| A shrinking path costs a few snapshots | One round trip: 4 at 40 ms, 13 at 200 ms (simulated) | [Path MTU](path-mtu.md) |

## Held

| Bound | Measured | Entry |
| --- | --- | --- |
| 100,000 new sweep seeds without a violation | None in the last two sweeps (simulated). An earlier one had a fork after the deletion of all etcd keys and further faults, which is still possible. | [Sweep](sweep-0.3.md#the-last-four-sweeps) |
| `heavy_peak`, 4,000 us | 3,498, 3,485, 3,512; 4,020 once on a contended host | [Replication cost](replication-cost.md) |
| `peak_failover` whole, on loopback | 3 of 3: 98.0, 98.7, 98.5 ms. It fails on a host too slow for ten matches per core. | [Late ticks](worker-stalls.md) |
| Its tick start delay at p99.9, 8 ms | 3.6, 3.3, 6.0 ms | [Late ticks](worker-stalls.md) |
| `overload`, three runs of three | 3 of 3; the worst tick was 11 ms late | [Late ticks](worker-stalls.md) |
| `density`: no refusal and 45 snapshots/s | None; 52.5 to 54.8 | [Tick cost](tick-cost-density.md) |
| Slowest of ten takeovers with TLS, 250 ms | 123 to 181 ms | [etcd connections](etcd-connections.md) |
| A throttled machine hands over in 2 s, twenty seeds | All (simulated) | [Peer delay](peer-delay.md) |
| Box2D, failover gap p99 over ten kills, 250 ms | 203 to 208 ms | [Box2D](box2d-example.md) |
| A tick at 20 snapshots/s costs 65% of one at 60 | 60% | [Capacity policy](capacity-policy.md) |
| `near_capacity` and `byte_cap`, three seeds | Pass | [Send policy](send-policy.md) |
| `peak` at MTU 1,500, 85 datagrams/s | 83.8 to 84.6 | [Send policy](send-policy.md) |
| `stale_baselines` halves its excess | 74 to 34 ms (simulated) | [Send policy](send-policy.md) |
| AF_XDP saves 15% | 15.7% at the median, within noise of the rule | [AF_XDP](af-xdp.md) |
| 400 servers, every client resumes in 2 s | 977 ms at most | [Real machines](real-machines-0.3.md) |
| The client library, 3 MB | 1.1 to 2.4 MB | [Client](self-contained-client.md) |

The [test review](test-review-0.3.md#open-faults) lists the open faults, with scenarios.

## Every scenario file, on the last code

All twenty ran unchanged at d9cd807 on a 32-core VM: `power_loss` in the simulator, and the others on real processes. The sixteen small ones ran three at a time.
None had a violation. Fifteen passed. The bots reported a lack of CPU time in three of the first four runs below, and the host took up to 20 CPU seconds per run just afterwards. So
those four were repeated alone, with the steal time measured.

| Scenario | First run | Alone |
| --- | --- | --- |
| `rolling_drain` | **Fails:** failover gap p99 of 97 ms (60) | Passes twice: 28.7 and 28.3 ms. The code before the last changes had 28.3 in between. |
| `peak` | **Fails:** view lag p99.9 of 100.3 ms (100), event lag p99 of 71.3 (68) and p99.9 of 100.6 (100) | Passes twice: 96.7 and 96.9 ms, with events at 66.6 and 65.5. The earlier code had 98.7 and 65.8. |
| `peak_failover` | **Fails:** 106.6 ms (100), at 57.9 snapshots/s (59) | Passes once, with 0.13 s stolen: 98.5 ms at 59.9 |
| `heavy_peak` | **Fails:** 4,161 us (4,000) | Passes once, with 0.05 s stolen: 3,340 us |
| `density` | **Fails:** 1,367 us (1,000), a median of 51 snapshots/s (59), 117.9 ms (100) | Not repeated |

## Compatibility

The hockey server and its C++, C and C# clients, as 44952ff has them, build unchanged against an installation of cbca8e9. They play `failover.toml`, and
one match together through a kill of its primary. `tests/end_to_end/upgrade_test.cpp` opens a cluster that 44952ff stored.

## A minimal Debian 12 root

In a `debootstrap --variant=minbase` root with `git` and `sudo`, `scripts/demo.sh` and `scripts/test.sh release` passed as an ordinary user at 2ca37d4, which skips
the 14 tests that need network namespaces. The whole `scripts/test.sh`, as root, then found two faults. `dpkg-dev`, a new build package, had put ARM64 programs
into the cross-compiler's sysroot. And a test of huge pages failed once under ASan, probably because the kernel collapsed its range again; 300 repeats did not reproduce that.
With both fixed, the whole script passed there at d9cd807, in 1,013 s with a warm compiler cache.

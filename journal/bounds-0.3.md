# The bounds of version 0.3, and what is left

Figures are from real processes unless marked. Most were taken at commits shortly before the last one; each linked entry names its own.
Twelve scenario files were run again on the final code (below).

| Bound | Measured | Holds | Entry |
| --- | --- | --- | --- |
| Slowest of ten takeovers with TLS, 250 ms | 123 to 181 ms | Yes | [etcd connections](etcd-connections.md) |
| A throttled machine hands over in 2 s, twenty seeds | All (simulated) | Yes | [Peer delay](peer-delay.md) |
| The same in random clusters | 10 of 400 seeds miss (simulated) | **No** | [Test review](test-review-0.3.md) |
| `heavy_peak`, 4,000 us | 3,786 and 3,853 on a quiet host; 4,075 and 4,186 on a contended one | 2 of 4 runs | [State frames](state-frames.md) |
| Box2D, failover gap p99 over ten kills, 250 ms | 203 to 208 ms | Yes | [Box2D](box2d-example.md) |
| Box2D, CPU against a standalone node, 1.25 | 1.35 to 1.42 for one match with etcd; 1.18 to 1.25 for four (busy machine) | **No** | [Box2D](box2d-example.md) |
| 100,000 sweep seeds without a violation | None; nine liveness misses. Of 14,000 further seeds, two had one: one is fixed, and `open-faults/repeated_creation.toml` is open (simulated). | **Not entirely** | [Sweep](sweep-0.3.md) |
| `peak_failover`, p99.9 view lag of 103 ms, loopback | 98.0, 100.8, 102.4 ms | Yes | [Capacity policy](capacity-policy.md) |
| `peak_failover` whole, on veth | 0 of 3 runs with sockets, 2 of 3 with AF_XDP | **No** | [AF_XDP](af-xdp.md) |
| `peak_failover`, tick start delay p99.9, 8 ms | 10.5 to 23.3 ms | **No** | [Capacity policy](capacity-policy.md) |
| `overload`, three runs of three | Three of three in one series, then a failure on the last commit (below) | **No** | [Capacity policy](capacity-policy.md) |
| `density`: no refusal and 45 snapshots/s | None; 53.2 (one run, before the quadratic ramp) | Yes | [Capacity policy](capacity-policy.md) |
| `density`, 1,000 us | 1,374 with sockets, 1,278 with AF_XDP, on veth | **No** | [Tick cost](tick-cost-0.3.md) |
| A tick at 20 snapshots/s costs 65% of one at 60 | 60% | Yes | [Capacity policy](capacity-policy.md) |
| `near_capacity` and `byte_cap`, three seeds | Pass | Yes | [Send policy](send-policy.md) |
| `peak` at MTU 1,500, 85 datagrams/s | 83.8 to 84.6 | Yes | [Send policy](send-policy.md) |
| `peak`, goal of 600 kbit/s | 652 (simulated) | **No** | [Send policy](send-policy.md) |
| `lte`, goal of 100 ms above the ideal sender at p99 | 96 to 136 ms (simulated) | **No** | [Send policy](send-policy.md) |
| `stale_baselines` halves its excess | 74 to 34 ms (simulated) | Yes | [Send policy](send-policy.md) |
| A shrinking path costs a few snapshots | One round trip: 4 at 40 ms, 13 at 200 ms (simulated) | Partly | [Path MTU](path-mtu.md) |
| AF_XDP saves 15% | 15.7% at the median, within noise of the rule | Narrowly | [AF_XDP](af-xdp.md) |
| Real machines, p99.9 view lag of 100 ms | 105 to 106 ms on the median bot machine | **No** | [Real machines](real-machines-0.3.md) |
| 400 servers, every client resumes in 2 s | 977 ms at most | Yes | [Real machines](real-machines-0.3.md) |
| The client library, 3 MB | 1.1 to 2.4 MB | Yes | [Client](self-contained-client.md) |

## On the last commit

One run of each with `tickwire scenario run`, at d0c8b30 on an otherwise idle 32-core VM. The link scenarios ran three at a time. None had a violation.

| Scenario | Outcome |
| --- | --- |
| `near_capacity`, `byte_cap`, `peak`, `on_screen`, `full_world`, `hard_motion`, `stale_baselines`, `event_storm`, `lte` | Pass. `peak` has a p99.9 view lag of 98.6 ms, at 654 kbit/s. |
| `heavy_peak` | **Fails:** 4,159 us against 4,000, at 60 snapshots/s. |
| `peak_failover` | **Fails:** 100.9 ms against 100, at 59.4 snapshots/s. The tick start delay is 17 ms at p99.9. |
| `overload` | **Fails:** ticks started up to 0.4 s late, 1,020 client seconds had fewer than 20 snapshots, and p99 view lag was 347 ms against 150. So its three passes on another VM did not show that the stalls are gone. Their cause is unknown. |

The [test review](test-review-0.3.md#open-faults) lists the open faults, with a scenario for each.

## Not done

- This version has not been timed against `v0.1.0`, and three tables of `docs/capacity.md` are still those of 0.2.0.
- The reference pages have not been rewritten for a newcomer, and there is no glossary.
- The README's commands have not been run in a minimal Debian root since the new build dependencies.
- The independent check of the promises ran before the last few fixes.

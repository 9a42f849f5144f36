# The scenarios and the simulated figures of 0.5.0

Each file ran once with `tickwire scenario sim FILE`, with its own seed, on commit ac452dcd. Everything here is simulated. No run that
finished had a violation. The simulator charges fixed CPU costs, and plays the arena with input frames, so a scenario that passes here can
miss its bounds on real processes.

## The files in `scenarios/`

`fleet`, `region`, `scale` and `zone_loss` were not run.

30 passed: `byte_cap`, `demo`, `density`, `double_failure`, `event_backlog`, `event_storm`, `failover`, `first_match`,
`full_world`, `game_faults`, `gray_failures`, `hard_motion`, `heavy_game`, `heavy_peak`, `level_load`, `near_capacity`,
`on_screen`, `overload`, `peak`, `peak_failover`, `power_loss`, `primary_and_store_leader`, `rolling_drain`, `round_trips`,
`stale_baselines`, `standby_faults`, `store_outage`, `store_restore`, `tls_failover`, `udp_blocked`.

| Failed (5) | Bound or check |
| --- | --- |
| `crowded_failover` | view_lag_excess_ms.p999 is 12.16, above the maximum of 8 |
| `density_16` | snapshot_rate_hz.mean is 43.401, below the minimum of 59.5; view_lag_ms.p999 is 124, above the maximum of 100 |
| `density_18` | snapshot_rate_hz.mean is 35.042, below the minimum of 59.5; view_lag_ms.p999 is 139.072, above the maximum of 100 |
| `shared_hosts` | 48 seconds with fewer than 20 snapshots on a link that carries them |
| `two_paths` | downlink_kbit_s.mean is 473.714, above the maximum of 410 |

## Further files

These acceptance scenarios are not in the repository. Others of that set equal a file above once `etcd` is replaced by `store`, and were
not run twice. This `hard_motion` differs from the repository's only in its bound on bandwidth, 1,190 instead of 1,700 kbit/s.

2 passed: `lte`, `noisy_host`.

| Failed (4) | Bound or check |
| --- | --- |
| `bytes_burst_loss` | downlink_datagram_rate_hz.mean is 71.736, above the maximum of 66; downlink_kbit_s.mean is 549.715, above the maximum of 460 |
| `bytes_low_loss` | downlink_kbit_s.mean is 386.822, above the maximum of 320 |
| `failure_at_peak` | event_lag_ms.p99 is 92.192, above the maximum of 75 |
| `hard_motion` | downlink_kbit_s.mean is 1453.103, above the maximum of 1190 |

## Latency against 0.4.0

Every table of `docs/latency.md` was measured again with the commands of 0.4.0 (4e4d7b94), and compared with that release's page. No
row's view lag at p99.9 is more than 2 ms worse. Event lag at p99.9 is more than 3 ms worse in two rows, each from one seed:

| Link | 0.4.0 | 0.5.0 | At 0412b079 |
| --- | --- | --- | --- |
| 10% outages, 200 ms round trip | 96 ms | 101 ms | 90 ms |
| 10% Gilbert, 200 ms round trip | 226 ms | 245 ms | 244 ms |

The row with a queue of two datagrams varies much between commits. Its view lag at p99.9 is 223 ms, against 343 in 0.4.0, 169 at 0412b079, and
148 on the page before this measurement.

The byte counts of `docs/snapshots.md` were reproduced exactly. Its times, and the arena's time per tick, were left as they are, because
this machine was overloaded and needed about twice as long. Two statements of `docs/latency.md` have no command and were not measured
again: the effect of a slow fsync, and the handover when most players join on links of 300 kbit/s.

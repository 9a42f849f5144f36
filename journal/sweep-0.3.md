# The sweep of version 0.3

`tickwire scenario sweep --first-seed 1000000 --seed-count 100000` at commit 186eb7f found no violation. Nine seeds
missed a liveness check. All figures here are simulated. After the fixes, only the nine seeds and a few thousand new ones were run,
not the 100,000 again.

| Seed | Failure | Cause | Outcome |
| --- | --- | --- | --- |
| 1007270 | An abort after `delete_record` | A removed standby found no record and restored it as aborted from its stale copy, before the primary had restored it. | Passes. Since c136c90, an unfinished copy waits 5 s for the primary. |
| 1011528 | The match did not end on request | Each read of the primary's disk took 425 ms, above the history fetcher's longest timeout of 400 ms. The repeated requests of three replicas queued reads until 46 s after the disk had recovered, and no standby could save events. | Fixed: a replica has at most four pending history reads. |
| 1006716 | No resume within 1.5 s of `client_restart` | With an MTU of 800, each new session discovered the size again, in up to 1.75 s. | Fixed, see below. |
| 1008776 | The same | An MTU of 800 that the first session had not yet discovered, together with a downlink cap of 79 kbit/s. The slowest join takes 1.86 s, against 1.16 s with an MTU of 1,500 and 0.84 s with a cap of 1,000 kbit/s. | Open. With the link's loss set to 0, one join takes 2.6 s. |
| 1054358, 1063751 | No resume within 2 s of a drain | The handover comes 0.8 to 1.0 s after the drain, and goes to a standby that has just been cut off from the clients for 0.9 to 1.0 s. The deadline counts from the drain, although the clients played until the handover. The longest gap is 1.03 s for views and 1.32 s for input acknowledgements. A second handover starts 0.2 to 0.4 s after the isolation has ended. | Open. The check is unchanged. |
| 1065098 | No snapshot for about 2 s | A node whose egress had just been limited to 306 kbit/s became the primary of two matches. Its handover to the only other standby did not complete, and ticks were not released until the limit ended. | Not fixed. The seed passes since an unidentified later commit, probably through other timing. |
| 1029478 | 18 snapshots in a second | About 3 s after a takeover that followed four overlapping faults. Not analysed further. | Recorded. It passes like 1065098. |
| 1042003 | 18 snapshots in a second | Nine matches with expensive snapshots and a join storm on three nodes, which refuse joins as overloaded. Not analysed further. | Recorded; still fails. |

While a disk stays slower than 400 ms per read, a fetch of the history from it still makes no progress. The limit only
removes the backlog.

## Joins on a path below 1,200 bytes

A session that replaces another keeps a size below 1,200 bytes. That alone left one of four late clients in 1006716.

So a path on which no large datagram has ever arrived now uses 768 bytes as soon as a black hole is suspected, and does not wait for two failed probes.
The table has the join time in ms, as p50 / p99, from
`scenario sim scenarios/peak.toml --seed 1 --set match.count=2 --set duration_s=1 --set link.mtu=N`. Seeds 2 and 3 rank the options alike.

| MTU | Waiting for the probes | Large is above 768 bytes | Large is above 1,024 bytes (chosen) |
| --- | --- | --- | --- |
| 800 | 1,220 / 1,914 | 657 / 944 | 657 / 944 |
| 1,000 | 1,186 / 1,889 | 743 / 1,695 | 622 / 926 |
| 1,100 | 712 / 1,714 | 534 / 1,695 | 482 / 1,474 |

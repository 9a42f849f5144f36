# Ballots on slow and lossy links

Model-written. With etcd, a simulated throttle or loss between nodes did not touch the link to the store. Ballots share the
link of the frames, and several tests of throttled primaries began to fail. All figures are simulated: failing seeds of
`scenario sim`, with 0.4.0 run on the same scenario.

| Scenario | 0.4.0 | First voters | Now |
| --- | --- | --- | --- |
| Primary limited to 150 kbit/s, one standby | 0 of 300 | 12 of 100 | 0 of 100 |
| The same at 100 kbit/s, two standbys | 0 of 300 | 7 of 100, after steps 1 to 3 | 0 of 100 |
| `slow_machines/two_machines.toml` | 6 of 100 | 72 of 100, after steps 1 to 3 | 4 of 100 |
| 64 KiB frames, 30 ms, 15% loss, three kills | 7 of 32 | 5 of 32, after step 7 | 1 of 32 |
| `open-faults/large_frames_on_lossy_path.toml` | 11 of 12 | Not run | 0 of 12 |

## Steps

| Step | Cause | Change | Effect |
| --- | --- | --- | --- |
| 1 | The frames kept the queue full, so the query before a handover took seconds to get out. | An urgent handover stops the ticks first, if its live standbys are a quorum. The primary skips `Prepare` (P8). | First row: 12 to 0 of 100 |
| 2 | A pending removal could not get out either, and blocked the handover. | Random retry intervals | None: 5 of 150 failed |
| 3 | The same | An urgent handover also stops the ticks for an earlier proposal. | 0 of 200, but see below |
| 4 | Probes repeated 3 KB every 25 ms on a link of 106 kbit/s. | Empty probes for a silent standby | Third row: 72 to 54 |
| 5 | The primary took its own losses for the failure of a voter, and left two. The standby then needed the full link. | It keeps a third voter. A standby with a backlog gets empty probes too. | Second row: 5 to 0; third: 54 to 16 |
| 6 | Latency probes took most of the link. | No overlapping rounds once the machine is known to be slow. The successor learns from `Accept` (P9). | Third row: 16 to 4 |
| 7 | Clients probed a standby while the new primary was catching up, which caused a handover. | The grace period starts when it has caught up. | Runs with a needless handover: 19 to 1 of 24 (0.4.0: 10) |
| 8 | Each lost repair of a large frame cost a round trip. | Sparse repairs are sent twice. | Fourth and fifth rows |

## Wrong guesses

- **Phase lock between retries and ticks.** It exists, but random intervals alone changed nothing: the queue admits few datagrams
  in any phase.
- **Step 3 had finished the work.** The checker waived late resumption whenever one of two voters was throttled. A review found that;
  steps 4 to 6 were measured without the waiver, and step 1 and the first row's 12 with it.
- **A faster handover is harmless.** Decided within a millisecond, it dropped the old primary's last snapshot, which was waiting for
  an fsync. At 20 Hz that second had 19 snapshots. The old primary now releases it.

## What remains

With 30 ms and 15% loss between nodes, the median failover gap is about 850 ms, and was about 750 ms with a lossless link to etcd.
A link of 21 kbit/s on two machines still stops play (`open-faults/sweep_9056059.toml`).

# A slow only standby on a lossy link cost snapshots (partly open)

**Found by** the simulator's sweep: `open-faults/sweep_9051595.toml` has 10% loss between nodes, frames of about 2 KB at 128 ticks/s, and a delay of 42 ms at the only standby.

**Symptom.** Clients got 7 to 16 snapshots in a second. The traces show two causes.

1. A repair of up to 4 KiB was one message of several datagrams, which the peer link delivers whole or not at all. Each failed repair costs a round trip, so
   replication fell 300 ms behind, and the slow standby took over.
2. The healthy primary's probes also looked slow, so it handed over. The slow machine handed back, and the two exchanged their roles up to seven times.

**Fix.** Repairs are sent in slices of one datagram. A slow primary whose only standby has handed over to it within 2 s blames late ticks on that standby.

Simulated seeds with a second under 20 snapshots. Each column has only its own change.

| Scenario | Before | Repairs in slices | Sparse repairs twice, at any frame size | No return within 2 s |
| --- | --- | --- | --- | --- |
| The file, 200 seeds | 4 | 0 | 0 | |
| The file, 500 seeds | 7 | | | 5 |
| 15% loss, 80 seeds | 10 | 1 | 1 | |
| 20% loss and 70 ms, 80 seeds | 32 | 1 | 12 | |

With the first fix alone, one of 1,200 seeds failed, by the second cause. The second copy of repairs added nothing to the slices, and was dropped. Blaming a standby that
reports itself slow, even if the primary is slow too, left the exchange in place, because the two are rarely slow at the same moment.

**Cost.** A repair of 4 KiB has three more message headers. A slow machine that has just received a match with one standby replaces that standby before it hands over.

**What remains.** With 25% and 30% loss and 70 ms, 4 and 8 of 24 seeds fail, and none without the delay. These were not traced.

**Tests.** `SlowLinkTest.SlowOnlyStandbyIsReplaced`, `PrimaryAndSlowOnlyStandbyDoNotExchangeRolesRepeatedly` and `MovePlannerTest.LateTicksDoNotReturnAMatchToItsOnlyStandby`.
`SlowOnlyStandbyIsReplacedDespiteSevereLoss` is expected to fail.

# Reordering made snapshots undecodable on a lossless link

**Found by** an independent, model-run test of the connectors, once in a browser. In the simulator it needed a thin link and reordering.

**Causes.**

1. The connection took a snapshot for the newest view as soon as it had handed it to the decoder. If the decoder still lacked a chunk,
   the late snapshot with that chunk was dropped as old, and every chained successor failed.
2. A chained snapshot need not refer to its predecessor: chains interleave on variable links, and a tick can be planned before the
   previous one is released. If a snapshot overtakes such a baseline, the baseline is dropped, like a lost one.
3. A new primary can start from an older acknowledgement than its predecessor had used. The client evicted that view while it was in
   use. The new check found this in 1 of 1,200 sweep seeds.

**Fix.** For 1, the client gives such a snapshot back to the connection, which holds it until the next view. For 3, the client retains
the baseline that is in use. Case 2 remains a loss: applying a snapshot behind the newest view would need the coder's state at every
retained tick. The client now remembers which ticks it has applied, and `undecodable_snapshot_count` leaves out a chained snapshot whose
baseline it never had, and a new primary's snapshot against a view that the old primary had released. Any other fails a scenario.

**Tests.** `SnapshotPacingTest.SnapshotThatOvertakesTheChunksThatItNeedsIsAppliedWhenTheyArrive`,
`CodecTest.OlderBaselineOfANewPrimaryIsRetainedWhileItIsInUse`,
`CodecTest.ChainedSnapshotOnALostBaselineIsLostAndOneOnAnEvictedBaselineIsAnError`, `DirectorTest.UndecodableSnapshotFailsTheRun`.

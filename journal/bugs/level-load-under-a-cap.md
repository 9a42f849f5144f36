# Under a cap, a level load stopped the views and moved the match

**Found by** an independent, model-run test of the clients, on real processes. With a cap of 500 kbit/s and lossless links of 10 Mbit/s, the
primary handed over a second after 20,000 objects were replaced: "most clients do not hear the primary".

**Cause.** The large snapshot left at the link's rate, and its bytes were a deficit of 5 s under the cap. The minimum rate should have
overridden that, but it applies only if the link can carry 20 snapshots of the mean size, and the one large snapshot had raised the mean. No
snapshot followed that could lower it. So all clients probed the standbys. The handover hid a worse effect: without it, the pause outlasted the
history, the next snapshot was a full one, and that started the next pause.

**Fix.** If no snapshot is in flight and the cap has withheld the next one for 150 ms, `SendPolicy` sends it, and resets the mean and the deficit. With the deficit kept, gaps of 150 ms followed, and the client still probed for 520 ms in total.

**Cost.** The cap does not recover the bytes of such a snapshot. If every snapshot is that large, a client gets one per 150 ms or round trip,
whatever the cap.

**Test.** `LargeWorldTest.LevelLoadUnderACapNeitherStopsTheViewsNorKeepsTheClientProbing`. The oldest view of each of 64 simulated clients, over
two level loads:

| Cap, link | Before: median, maximum | After |
| --- | --- | --- |
| 500 kbit/s, 10 Mbit/s without loss | 2.2 s, 9.0 s | 0.7 s, 1.4 s |
| 300 kbit/s, 5 Mbit/s with 5% loss | 8.8 s, no view until the end (19 s) | 0.8 s, 1.7 s |

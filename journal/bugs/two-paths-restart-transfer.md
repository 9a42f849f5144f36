# With two paths, a snapshot that took a second never arrived

**Found by** an independent, model-run test of the clients. On two lossless links of 1 Mbit/s, 4 of 4 clients had no view after 20 s.

**Cause.** The session exchanges its paths when the main one is much worse, and discards the unsent shards. A client without a view
sends no inputs, so its reports were over 200 ms apart, and the path in use seemed silent. Each restart caused the next exchange.
The first guess, that the transfer's queue raised the round trip, was wrong: a fix for that alone changed nothing on real processes.

**Fix.** No exchange while shards are unsent, unless the main path is down.

**Cost.** A path that fails during such a transfer is left after 1 s instead of 200 ms.

**Test.** `LargeWorldTwoPathsTest.SlowSnapshotIsCompletedOnItsPath`. Without the fix it sees one exchange, not the endless series of real processes.

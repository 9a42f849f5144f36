# With two paths, a snapshot that took a second never arrived

**Found by** an independent, model-run test of the clients. On two lossless links of 1 Mbit/s, 4 of 4 clients had no view after 20 s.

**Cause.** The session exchanges its paths when the main one is much worse, and discards the unsent shards. A transfer's own
queue made its path look worse than the idle one, so each restart caused the next exchange.

**Fix.** No exchange while shards are unsent, unless the main path is silent.

**Test.** `LargeWorldTwoPathsTest.SnapshotThatTakesASecondArrives`.

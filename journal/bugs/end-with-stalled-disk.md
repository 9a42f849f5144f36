# A match with one standby did not end while a disk hung

**Found by** an independent, model-run test of the latest fixes, under random faults. 0.3.0 did not have this bug.

**How it showed.** The disk of the primary or of its only standby hung, and the match ended within the next second. `end` got
`unavailable` for as long as the disk hung, and the players got neither their last events nor `kMatchEnded`.

**Cause.** A spare counts as catching up until its game has simulated a frame, and displaces no replica meanwhile. A spare that
is seeded at the final frame never gets another.

**Fix.** `CatchUpTracker` does not wait for a frame after the final one.

**Test.** `StalledDiskEndTest`.

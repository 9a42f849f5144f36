# A small deterministic game never got input frames

**Found by** a tester, with a game whose `restore` takes 5 s.

**Symptom.** The game declared determinism and its tick took a few microseconds, but its match stayed on state frames. So its standbys never
restored in advance, and a failover waited for `restore`.

**Cause.** `FrameKindPolicy` compared the primary's whole step with the cost of a state frame. Since [game processes](../game-processes.md),
that step includes the round trip, which takes 90 to 150 us with cold caches. The break-even time of a small game is about 60 us.

**Fix.** The game's process times every seventh tick. The policy adds an estimate of a standby's round trip, whose caches are warm: 25 us and
0.33 us per KiB of `World`, but at most half of the primary's. A round trip above 200 us counts with its excess, because an engine that is slow to
poll is as slow on a standby.

**A wrong attempt** added a constant of 30 us. The arena's own code takes 44 to 53 us with 64 players, but 29 to 40 us with 8, so a match that fills
slowly changed to input frames and never changed back. Those cost it [about 3% more](../game-round-trip.md#which-frames-for-the-arena).

**What it costs.** A small deterministic game now runs on three replicas. With 8 players and 90 moving objects, which is near the limit, the game
processes took 57 and 65 us per match tick instead of 57 and 56 (real, two runs).

**Tests.** The tester's case now fails over in 49 and 93 ms. The regression tests are
`FailoverOfASmallDeterministicGameWaitsForNoRestore` and `RoundTripToTheGameDoesNotKeepASmallGameOnStateFrames`.

# The simulation of 4,000 nodes needed over 90 GB

**Found by** a run of `scenarios/fleet.toml` with four nodes per machine.

**Cause.** In an outage of the store every node calls every other, and kept 4.5 kB for each of them for a minute.

**Fix.** An idle peer expires after 2 s, and peers share their buffers. See [the measurements](../fleet-simulation.md#the-quadratic-part-was-in-the-real-node).

**Test.** `PeerLinkTest.PeersWithASingleMessageDoNotAccumulate`.

# A handover right after its successor's load did not wait for the clients (partly open)

**Found by** the simulator's sweep: seeds 71003108 and 71015265.

**Symptom.** A draining primary waited seconds for its only standby's level load, and then handed over. Some clients had a gap of up to 650 ms, and fewer than
20 snapshots in that second.

**Cause.** Such a handover waits up to 700 ms until the successor has heard from every client. That time ran from the start of the drain, so it was over before the
successor had caught up and could know the clients that had joined meanwhile.

**Fix.** The time runs only while a listed standby has its game and has caught up.

**Cost.** Such a handover starts up to 700 ms later.

**What remains.** Of 40 seeds of each scenario, 12 and 40 failed before, and 0 and 18 fail now. In the one run that was traced, the handover came at the end of
the 700 ms, so the second scenario's restarted client probably needs longer. The limit was not raised, because a full disk has the same one.

**Test.** `HandoverTest.WaitForTheSuccessorsClientsStartsAfterItsLoad`.

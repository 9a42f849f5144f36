# The downlink cap was exceeded after the last tick

**Found by** two independent, model-run tests of the clients, on real processes.

**Symptom.** While its last events drained under a cap of 64 kbit/s, a client received 75 to 85 kbit/s.

**Cause.** Without snapshots the client counted as stalled, so it searched for its match, and every replica replied.

**Wrong guess.** The report suspected the messages of the ending session. They are charged to the cap.

**Fix.** A client does not search while its primary sends the link status. It costs nothing.

**Test.** `DepartureTest.EventsAfterTheLastTickStayWithinTheDownlinkCap`.

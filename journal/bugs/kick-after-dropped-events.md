# A kicked client with every event got `kTooFarBehind`

**Found by** an independent, model-run test of the clients. A player was kicked during a 4 s outage of its link, in a match
with 120 KB of events per second. It received every event of its session, waited 10 s, and got `kTooFarBehind`. This hit 12
of 24 clients. 0.3.0 is not affected.

**Cause.** An ended session stops retaining the event log once its client has acknowledged its last event. The log then
drops later events too. `EventSender` took any dropped event of the client's audience as a sign that everything from its
acknowledgement on may be missing. That range is not empty if the session's last sequence is for another audience.

**Fix.** The sender already knows up to which sequence no event is pending. It now uses that bound after a drop too. The
bound advances only while no unacknowledged event of the audience has been dropped, so a client that lacks an event still
gets neither `kKicked` nor `kMatchEnded`. Every other reason for an end uses the same function.

**Tests.** `DroppedEventsTest.EventsAfterAKickDoNotChangeItsReason` and
`EventSenderTest.DroppingEventsDoesNotChangeWhetherARangeIsDelivered`.

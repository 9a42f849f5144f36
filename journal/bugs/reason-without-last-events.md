# A client was told `kMatchEnded` or `kKicked` without its last events

**Found by** an independent, model-run test that followed the leads of a code review, on real processes.

**Symptom.** After a link outage and a failover, clients ended with `kMatchEnded` and lacked 692 of 1,018 events. Others
ended with `kKicked` and lacked the event that preceded the kick.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| For a seat whose session it had dropped, the primary's hint said that every event was acknowledged. The standby still had that session. | The hint says that none is. A reason is sent only after the client itself has confirmed its progress. |
| A promotion did not restart the timeouts of an ended session, which then counted from a keep-alive. | It restarts both. |
| When an ended session expired, its record kept `kKicked`. | The record has `kTimedOut` unless the events were acknowledged. |
| A kicked client that took no events for 10 s got `kKicked`. | It gets `kTooFarBehind`, as at the end of a match. |
| Those 10 s also ran while the last events were not saved. | They count only while the client has saved events to take. An abort replaces a kick that is never released. |
| A replica that was seeded after a kick gave the reason from the seat, without any event. | It creates the ended session, for a kick of the last 30 s. |

The last four were found by reading the code for the same mistake.

A model-run test of this fix found two more faults of a replica that is seeded after the end of a session. It sent a
kicked client the events up to its seed, because it had counted them before it had its history; it now counts again. And
it gave a replaced client no reason; it now infers `kReplaced` from the used token and the seat. `DepartureTest` has both.

**Cost.** A hint takes up to four more bytes for each free seat. A kicked player who was unreachable for over 10 s, and
has missed an event, is told `kTimedOut` and may ask the backend for a token once more.

**Tests.** `SessionEndTest.*`. `SeatTest.ClientThatMissedItsEndLearnsTheReasonAfterItsSeatIsReused` expected `kKicked`
for a client that lacked events, and now runs without events.

# An event that was lost in an outage waited for the next tick

**Rejected, not built.** Repeating the event when the client's first datagram arrives after the outage is too late: that datagram
takes half a round trip, which is usually longer than the wait for the next tick.

**Fix.** If the client's reports are overdue by more than a tick, the primary repeats the events of the last 100 ms half a tick later.

Simulated for 1,000 s, with 10% outage loss and 6 events per second, before the rule was limited by the round trip:

| Round trip | p99 event delay in ms, before and after | p99.9 | More datagrams |
| --- | --- | --- | --- |
| 20 ms | 80, 72 | 99, 90 | 4.7% |
| 40 ms | 89, 88 | 109, 104 | 4.4% |
| 100 ms | 119, 116 | 138, 139 | 5.0% |
| 200 ms | 169, 168 | 186, 186 | 0.5% |

The gain is small, and vanishes once an outage is over before the server can notice it. So the rule applies only below a round trip
of 60 ms, and not on a worker that is highly loaded or limits its snapshot rate.

**Test.** `EventLaneTest.EventLostInAnOutageArrivesWithin80Milliseconds`.

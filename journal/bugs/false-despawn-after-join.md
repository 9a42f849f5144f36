# Live objects were reported as despawned soon after a join

**Found by** an independent, model-run test of the clients: 7 of 294 clients with a round trip of 400 ms got `kDespawned` instead of `kLeft`
within their first 40 views.

**Cause.** A stream that grows too long drops its oldest chunks, and remembers their objects in `seen`. The planner cleared `seen` at once
if the client had acknowledged nothing yet. Its first acknowledgement then named a dropped view, and the standalone payload omitted the
objects that the client had seen since.

**Fix.** `seen` stays until the stream has the acknowledged view.

**Cost.** None measured.

**Test.** `ViewChangeTest.ExitsAndDespawnsAreExactAroundALateFirstAcknowledgement`. The earlier test delivered acknowledgements without a
delay.

# A new primary acknowledged inputs that it never got

**Found by** two independent, model-run tests, of the clients and of recorded histories, on real processes.

**Symptom.** A drain or failover happened while a client's 65,536th input was unacknowledged. The client then discarded
up to 16 inputs that no replica had. The server ignored all later ones, and the client stayed in `kReconnecting`.

**Cause.** Only a primary updated a session's released tick and applied input. A new primary could send saved events
before its first tick, and that message carried the applied input from the start of the session. The wire has its low 16
bits, which the client expands to the nearest sequence. The ends of aborted and replaced sessions copied the same value.

**Fix.** The pair is now optional, and a promotion clears it. Without it, a message has no term, so it delivers events
and acknowledges nothing. A replaced session takes its last input from the replicated seat. Of the other fields that only
a primary updates, two were wrong after a promotion as well: [the timeouts of an ended session and the assumed event
progress](reason-without-last-events.md). The input buffer and the link's budget were already restarted, and old
values in the rest only make a status or a snapshot due earlier.

A session now ends with `kProtocolError` after 64 input blocks in a row that start after the next input. A single such
block is normal, because a client splits a large backlog over several datagrams.

**Rejected.** A standby could maintain the pair, but it does not know which tick its primary has released.

**Cost.** No format changes. The primary decodes the first field of each input block twice.

**Tests.** `InputAcknowledgementTest.*`.

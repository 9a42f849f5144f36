# One wrong clock freed the ids of acknowledged matches

**Found by** an independent, model-run test of the core.

**Symptom.** One node's clock was set 25 h ahead. After 40 s, every node answered 404 for the acknowledged matches, and a
repeated creation started a second match.

**Cause.** Any worker that swept a record decided its expiry by its own wall clock.

**Fix.** `ExpiryConfirmer` asks a random worker on another machine for its time, and deletes only the records that have
expired by both clocks. Counting the retention on the monotonic clock was rejected: nodes that restart daily would never
delete a record.

**Cost.** One call per page that has expired records. A node of 0.3.0 does not answer it, so that attempt is lost.

**Limits.** [A later fix](unconfirmed-acknowledgement-time.md) covers a build on one machine. A holder that finds an expired record of another
match under its copy's id still decides alone, but it then restores its own record.

**Test.** `MatchSweeperTest.ClockOfOneNodeDoesNotExpireARecord`.

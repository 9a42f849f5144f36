# Players went on playing an aborted match

**Found by** an independent, model-run test of replication on real processes.

**How it showed.** The primary and a standby lost the other three voters and the store. The backend read `aborted`, and the clients got views
and 1,300 events in the next 20 s.

**Cause.** A release needs one standby, but no quorum.

**Fix.** Rule L8. Only a listed standby can propose an abort, and only after 10 s without a message of the primary. So each answer of that
standby is a lease, which starts at the send time of the answered message and lasts 8 s. It matters only if that standby and the witnesses
are a quorum, which takes five voters. A requested abort waits for the same 10 s, unless the primary has restarted or is fenced by the seal.
A lease from a quorum was rejected, because it needs more queries and also stops matches that nobody can abort, such as two of four voters.

**Cost in availability.**

| Failure, with five voters | Before | After |
| --- | --- | --- |
| A standby and both witnesses are silent together | Play continued, but could not end or answer the backend | Play stops after 8 s, until one of them answers or has restarted |
| The same, and the partition ends between 8 and 10 s | No gap | A gap of up to 2 s |
| The backend aborts a match whose primary and a standby are silent | At once | After 10 s; earlier requests get `unavailable` |

No other failure is affected, and no message is added.

**What remains.** The rule relies on clock rates that differ by less than 20%. And if outcome recovery aborts a match from old disks while
later voters play on behind a partition, they play until they learn of it.

**Tests.** `MinorityTest`, `RequestedAbortInPartitionTest`. `InvariantMonitor` reports a saved tick that ran after an abort's publication.

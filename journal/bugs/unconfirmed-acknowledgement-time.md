# One wrong clock still freed match ids early

**Found by** a model-run review of [the first fix](clock-frees-match-ids.md).

**Symptom.** A record expired within seconds if the node that ended and acknowledged the match was a day behind, or if the
only machine of a build, or a standalone node, was a day ahead.

**Cause.** Two clocks had to agree on the present, but one alone set the time of the acknowledgement. A worker without
another machine of its build decided alone.

**Fix.** An acknowledgement asks the other holders for their time. If none agrees, the record names the machine in
`unconfirmed_clock_machine`, and cannot expire until a sweeper on another machine has raised the time to its own. The
witness of an expiry may be of any build, and without one nothing expires. A standalone node counts the retention on its
monotonic clock. Confirming every record by a later write was rejected, because it adds a write to etcd to every match.

**Cost.** One call per holder, and up to 100 ms, in an acknowledgement.

**Tests.** `WrongClockTest` and `StandaloneTest.ClockThatStepsAheadDoesNotExpireARecord`.

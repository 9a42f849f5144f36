# A delayed heartbeat started recovery mode

**Found by** an independent, model-run test of the core, from the code. A unit test reproduced it. It was not shown on real processes.

**Cause.** A heartbeat stores the time at which its transaction read the clock. One that had timed out could write after the node's next one, and lower
`heartbeat_time`. The check of the later heartbeat then found it lost. The delayed one also brought back an older node record.

**Fix.** A heartbeat changes nothing if the stored time lies between the start of its transaction and the present. Keeping the maximum was rejected: after
the server's clock is set back, the stored time would stay in the future, and hide a real loss of commits.

**Tests.** `DelayedHeartbeatTest`.

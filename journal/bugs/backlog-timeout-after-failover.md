# A failover restarted the timeout of a client's event backlog

**Found by** the model that wrote an [earlier fix](backlog-of-unsaved-events.md), as a cost of that fix.

**Symptom.** A client that took no events got `kTooFarBehind` only 30 s after the last change of the primary.

**Cause.** Only a primary recorded when events were saved, from its promotion on.

**Fix.** Standbys record it too. A standby counts the events before its seed from that seed, so one that is promoted within
30 s of it can still give a client more time.

**Tests.** `EventBacklogTest.FailoverDoesNotRestartTheEventBacklogTimeout`, and
`ClientBacklogSeedTest.FailoverNeitherRestartsNorShortensTheBacklogTimeout` with whole nodes.

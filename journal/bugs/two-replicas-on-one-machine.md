# A takeover listed two standbys on one machine

A model-run review of the replication predicted this, and an independent, model-run test showed it on real processes.

**How it showed.** After a crash of the primary, a standby took over while the other one was cut off. It started a spare on
another node of that standby's machine. The standby returned, and the new record listed both.

**Cause.** The search for the spare ignored the dropped standby. The watermarks assumed that members never share a machine,
so the fsyncs of those two would have saved an event.

**Fix.** A candidate dismisses a spare on the machine of a standby that has returned. The watermarks now compare machines.
Keeping the search away from the dropped standby's machine was rejected: its restarted node may be the only free one.

**Cost.** One or two string comparisons per standby whenever the watermarks are computed.

**Tests.** `SharedMachineTest`.

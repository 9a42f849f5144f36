# A drain without etcd caused repeated and needless takeovers

**Found by** an independent, model-run test of the [fix of drains](drain-with-primary-without-etcd.md), with real processes.

**Symptom.** If only the draining standby reached etcd, it took over, handed the match back, and was asked again every few
seconds. When a general outage of etcd ended during a drain, the standbys deposed a healthy primary.

**Cause.** A standby voted for the requested takeover without reaching etcd itself, and sealed at its first answered read.

**Fix.** Unless clients probe it or the last frame waits, a standby accepts the request only after etcd has answered it for 3 s.
By then a primary that has etcd again has withdrawn it. A leaving standby that is the only one takes over at most once.

**Cost.** Such a drain takes 3 s longer, and still times out if a standby lacks etcd too (`PrimaryWithoutStoreKnownIssueTest`).
If the primary has lost its clients and etcd, and no client probes one of the standbys, that standby's vote is delayed in the same way.

**Tests.** `DrainOfTheOnlyNodeWithTheStoreCausesNoRepeatedTakeovers` and `EndOfAnOutageDuringADrainCausesNoTakeover`.

# The drain's timeout ended a transfer that was progressing

**Found by** a model-run review of [the hand-over of results](abandoned-results.md).

**Symptom.** A node with a large result or a slow link exited with status 3 in the middle of a transfer.

**Cause.** The process applied `drain_timeout_s` without knowing of the workers' progress. The systemd unit would have
killed it 15 s later.

**Fix.** A worker reports each new chunk, and each wait for a busy target. The timeout applies only 10 s after the last
of them. The unit has `TimeoutStopSec=infinity`, since the node bounds its own stop.

**Tests.** `NodeStopTest.DrainOutlastsItsTimeoutWhileATransferProgresses` and
`DeploymentTest.UnitDoesNotKillANodeThatTransfersResults`.

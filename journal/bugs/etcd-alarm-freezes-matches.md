# Healthy matches froze under etcd's NOSPACE alarm

A model-run review of the replication found this on real processes.

**How it showed.** During the alarm, a pause of the primary for 150 ms or a SIGTERM stopped the match until the alarm
ended, although all its replicas ran.

**Cause.** Standbys seal, and a primary stops for a handover, once etcd has answered a read. Under the alarm it answers
reads and refuses writes.

**Fix.** Each response says whether the node knows of an alarm. While it does, nothing seals, hands over or proposes to
remove a standby. A refused write still counts as undecided, so a proposal that was made before the node learned of the
alarm waits as before.

**Cost.** A node learns of the alarm's end from its next probe, so a failover that has waited can take up to 5 s longer.
That was [fixed later](failover-after-alarm.md).

**Tests.** The first three of `StoreTroubleTest`.

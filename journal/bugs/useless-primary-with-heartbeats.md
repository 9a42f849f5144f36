# A primary that could neither serve nor hand over kept its match

An independent, model-run test of partitions found two forms of this.

**How it showed.** A primary that had lost its clients and etcd ticked on until every client had timed out. A primary that
stopped receiving while its last frame waited for the fsync never ended its match.

**Cause.** Only the primary reacted to unreachable clients, and a handover needs etcd. After the last frame, the standbys
expect no progress, so they could not detect a stall. In both cases the heartbeats kept them from taking over.

**Fix.** The primary requests a takeover in its messages: when a handover for its clients has waited 400 ms for etcd, and when
its last frame is unsaved and no standby answers. The usual vote follows, so nothing is sealed unless a standby reaches
etcd. Treating an unsaved end as a stall was rejected, because a slow disk would then cause takeovers.

**Cost.** One byte in each `StreamMessage`.

**Tests.** `StoreTroubleTest.StandbyTakesOverFromAPrimaryWithoutClientsAndStore` and
`StandbyEndsTheMatchIfThePrimaryStopsReceivingBeforeTheEndIsSaved`.

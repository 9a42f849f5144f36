# Abort frames, command ids and kicks

The options were compared by reasoning; nothing here was measured. `BackendCommandTest` and `AbortFrameTest` cover the result.

**Abort.** Only the primary knew of its abort and its last saved tick, so its failure cost clients their last events. The
abort is now an ordinary urgent frame. Marking it as the log's last frame would have made `Replica` tell ends from aborts.
The frame advances the match's tick, because a successor without a standby must seed one at that tick. This exposed that
a tick beyond the event limit appended its events before it failed, so the limit is now checked first.

**Command ids.** The table is replicated state, so checkpoints carry it. An unbounded table makes a checkpoint grow with the
match's age, and a fixed count silently applies a command twice under load. So it keeps 1 MiB, and then refuses new ids. It first evicted
ids older than 10 minutes, and the independent check got a purchase applied twice that way. Keeping a hash of each evicted id would only move
the limit, and would need a second kind of answer. A repeat after the replicas have closed gets no reply, because the store lacks it.

**Kicks.** Comparing wall times depends on two clocks. Comparing ticks fails when a failover undoes the token's tick. So a
token and a kick are ordered by (term, tick). A lagging standby that issues a token during a failover may not know the kick
yet, and its token is then refused. A kick of a player without a seat changes nothing.

**Ready standbys.** The status listed the candidates of a handover, which wait 700 ms for clients. A takeover does not.

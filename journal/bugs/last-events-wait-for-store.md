# The last events of a match waited for etcd

**Found by** an independent, model-run test that checks recorded histories.

**How it showed.** A game called `finish` while etcd was paused or had an alarm. With 300 events in the last tick, all 16 clients
lacked 115 of them until etcd was back. A lost last snapshot was not repeated either. 0.3.0 did the same.

**Cause.** Ticks drive the repeats. The timer that replaces them started only when etcd had recorded the end.

**Fix.** The primary starts that timer as soon as the last frame is replicated. It repeats the last snapshot, sends the saved events,
and serves sessions that ended earlier, such as a kick in the last tick. Only `kMatchEnded` waits for the record.

**Tests.** `SessionEndTest.LastEventsArriveBeforeTheEndIsRecorded` and `LastSnapshotAndKickAreRepeatedBeforeTheEndIsRecorded`.

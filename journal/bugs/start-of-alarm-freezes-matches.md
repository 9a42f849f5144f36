# Healthy matches froze in the first seconds of an etcd alarm

An independent, model-run test of the core found this on real processes.

**How it showed.** Half a second into a NOSPACE alarm, the primary got a SIGTERM or was paused for 300 ms. Its match stopped
until the end of the run, 23 s later (4 of 4 runs).

**Cause.** A node learned of an alarm from its probe, every 5 s, or from a refused write. If that write was the handover or
the takeover, the primary had already stopped, or the standbys had sealed.

**Fix.** The read that precedes a seal or a handover now goes out together with a status request to the same member, and
waits for it for up to 100 ms. A node's reads share one such request per member for 100 ms. The replication protocol is
unchanged. Play continues in both cases (3 of 3 runs each).

**Cost.** Up to ten status requests per second and member from a node that makes such reads. If only the status request is
slow, a failover takes up to 100 ms longer. The simulator models neither, and the load on etcd in a large cluster was not
measured.

**Still open.** The alarm can begin after the status was read, and the proposal itself can raise it. The status can also come
too late. Two ways to resume such a match were examined by reading, and not built:

- Withdraw a handover if all its attempts were refused and a later read finds the old revision. etcd's side holds: it answers
  NOSPACE before it proposes the write (`quotaKVServer`), instead of applying it (`applierV3Capped`), or after applying it
  (`quotaApplierV3`), so the refused request is no longer in flight. But an attempt can be several requests: libcurl repeats
  one silently if a reused connection dies. The first could then commit after the alarm, and make a successor primary that
  lacks released ticks. A withdrawal needs an exact count of transmissions through `HttpClient`, `StoreDispatcher` and
  `ConfigChannel`.
- Unseal the standbys. That needs the same proof [from both candidates](takeover-waits-for-etcd.md), and so a new
  exchange between them.

**Tests.** `EtcdAlarmTest.FailoverReadsRevealTheStartOfAnAlarm` fails without the fix, and `StatusRefresherTest` covers the wait.
The tests of `StoreAlarmKnownIssueTest` are expected to fail. One models a late status with reads that omit the alarm.

# No match failed over for up to 5 s after an etcd alarm

An independent, model-run test of the core found this on real processes. It was a regression from the
[fix of frozen matches](etcd-alarm-freezes-matches.md).

**How it showed.** A primary was killed 0.5 s after `etcdctl alarm disarm`. Play stopped for 3.66 and 3.89 s.

**Cause.** Standbys do not seal while their node has recorded an alarm of any member, and only that member's probe, every
5 s, cleared it.

**Fix.** While an alarm is recorded, each request to etcd also asks all members for their status. A waiting takeover reads
every 200 ms, so it needs no timer of its own. A status without an alarm also clears what other members reported more than
500 ms earlier, because the failed machine may have hosted a member. The same case now has a gap of 0.11 s (3 of 3 runs).

**Cost.** During an alarm, up to ten status requests per second from each node to each member.

**Tests.** `EtcdAlarmTest.ReadsRevealTheEndOfAnAlarm` and `SilentMemberDoesNotProlongAnAlarm` fail without the fix.

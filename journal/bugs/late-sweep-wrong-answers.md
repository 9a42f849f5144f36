# Three sweep seeds with wrong answers from known issues (open)

**Found by** the simulator's checks of histories and results. The scenarios are `open-faults/sweep_SEED.toml`. None was
reproduced on real processes, and no fix was attempted. The checker does not mark these failures as known.

## 563768: two matches with one id

The backend repeated a creation during an etcd alarm, so several nodes were creating the match at once. One committed after the
alarm. 0.5 s later, etcd was restored under running nodes from a backup without that record. Another creator then resent its pending
write, before any node had noticed the restore, and it committed. The checker reports the two matches as `history_forked`. The first
match's events are only in orphaned files. The seed passes without the restore.

**Test.** `UnnoticedRestoreKnownIssueTest.CreationsThatOverlapARestoreStartOneMatch`.

## 544225: a restore while all holders are down

All nodes were killed, and etcd was restored from a backup without the match. A node without a copy started 4.6 s before the two
holders, and answered `not_found` 3.5 s after its start. A holder later restored the record. The seed passes if the holders
start with that node.

**Test.** `DeniedResultKnownIssueTest.ResultIsNotDeniedAfterARestoreWhileItsHoldersAreDown`.

## 542201: the loss of all keys while the only holder is down

The primary was down when all keys were deleted. The only standby was killed 145 ms later, and restarted with an older copy of its
disk, which had no log of the match. It answered `not_found`. The primary restored the record after its return.

With the standby's disk intact, this seed fails through [a delayed write of the identity](delayed-identity-write.md) instead.
Seeds 1 to 20 of that variant report no `not_found`.

**Test.** `ResultKnownIssueTest.IdStaysTakenIfAllKeysAreLostWhileItsHoldersAreDown`.

# `missing_nodes` named a running node after a restore

**Found by** an independent, model-run test of the upgrade.

**How it showed.** A standby was replaced after a backup of etcd, and deleted its copy. After the restore, `missing_nodes` named
its node for good.

**Cause.** Only the holder of a copy reported to the record.

**Fix.** The holder of a later member's copy asks each unreported node for its copy. If that node has restarted, has completed its
recovery, and has neither an archive file nor a renamed one, the holder adds it to `unlisted_nodes`. `may_lack_events` is unchanged,
because the record does not name all later members.

Without the condition on the recovery, a node was unlisted although its log was in an unreadable segment.

**Limit.** A node stays missing until it has restarted, and until the holder's next audit, which can be an hour away.

**Tests.** `FormerMemberTest.MissingNodesNamesNoRunningNodeAfterARestore` fails without the fix. So did one run on real processes, and
one with the fix passed. The suite's other tests cover nodes that must stay missing, and `FormerMemberKnownIssueTest` shows the limit.

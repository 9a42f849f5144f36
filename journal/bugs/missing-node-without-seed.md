# `missing_nodes` names a running node that lost its seed (open)

**Found by** an independent, model-run check of request histories.

**Symptom.** A new standby was killed before its seed reached its disk, and the match was aborted. After the node's restart, the
result still named it in `missing_nodes`, for the remaining 264 s of the run.

**Cause.** A node leaves `missing_nodes` by listing its copy, and this one has no log from which to make a copy.

**Failed attempt.** `unlist_former_members` removes a restarted node without a copy if the record is from a backup. Running it for
every aborted match made the test pass. But a node that starts on an empty or unmounted disk gives the same answer, and its real disk
may hold saved events. An empty `missing_nodes` would invite the backend to acknowledge without them, so the change was dropped. A fix
needs the record to identify each member's disk.

**Test.** `AbortKnownIssueTest.MissingNodesNamesNoRunningNodeThatHasLostItsSeed` is expected to fail.

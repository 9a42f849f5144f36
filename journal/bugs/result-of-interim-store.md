# Results from the time on an empty etcd are not served after a restore (open)

**Found by** an independent, model-run test of the operator's tools.

**How it shows.** The cluster is restarted on an empty etcd and plays a match. Then a backup of the original etcd is restored.
The result gives 404. Its files are kept, and their nodes log `archive_error`.

**Cause.** The empty etcd got a [new id](../store-identity.md). The restored one has another id that is older than the match,
just like the prefix of a stopped cluster with the same keys.

**Failed attempt.** Nodes refused only a store whose `continuity` covers the match's creation. They then also restored their
records into the prefix of a stopped cluster with the same keys, whose backend could acknowledge and so delete them.

**Remedy.** The operator knows which case it is, and deletes the origins files. On real processes the result was then served in
3 of 3 runs.

**A related case**, found by reading the uses of `has_own_keys`: a backup's `identity` knows only the keys of its time. After
a rotation, a file from the etcd before that one is taken for another cluster's if the backup lacks its record.

**Failed attempt at that case.** Ignoring the fingerprints when the record is missing served the result of
`RotatedKeyKnownIssueTest`, and the other node tests passed. It was undone because that test's store, with a later id and only an
unknown fingerprint, is exactly what the holder finds on the prefix of a younger cluster with other keys. That cluster's backend
could acknowledge the result, and so delete it. Storing the fingerprints of former keys on disk was not built: it has the same
flaw for two clusters that shared a key until the rotation separated them.

**Tests.** `InterimStoreKnownIssueTest` and `RotatedKeyKnownIssueTest` are expected to fail. `InterimStoreTest` checks the
remedy. The attempt failed the case of `AcknowledgementRecoveryTest.ResultIsNotGivenToAStoppedClusterWithTheSameKeys`.

# Three results that are still denied or unavailable

**Found by** independent, model-run tests of the storage and of the operator's tools. Two of these are fixed in part.

**A result that only nodes of 0.3.0 hold is `not_found` after the loss of all keys.** Those nodes read their records only
at an audit, and they also give the wrong answer themselves, so no complete fix exists. A new node could ask the workers of
other builds for a copy before each denial and creation. A file that they keep for another cluster would then block its id
for good. The simulator cannot run 0.3.0, so the test cuts the holders off from etcd instead:
`OlderReleaseKnownIssueTest.ResultIsNotDeniedWhileItsHoldersMissTheLossOfAllKeys`.

**After a backup of 0.2.0 or 0.3.0, a result is `unavailable` if no node of the backup's record has a copy.**
[The fix for the other cases](stale-member-hides-later-copies.md) says why. The test is
`MovedMatchKnownIssueTest.ResultIsServedAfterABackupThatNamesNoneOfItsNodes`.

**In a cluster, an only copy without header and log gives 503 or 404 instead of `data_loss`.**
[A standalone node is fixed](standalone-denies-lost-result.md). A record cannot be restored, because
the incarnation is unknown and a returning holder would orphan its intact copy. A marked claim would work, but only if such
files are first set aside at each acknowledgement: otherwise they would block the ids of expired matches. The test is
`DamagedCopyKnownIssueTest.OnlyCopyWithoutHeaderAndLogIsReportedAsDataLoss`.

While another holder is down, no fix of the 503 is possible. A destroyed machine and one that will return with an intact copy are
equally silent, and `data_loss` would make the backend give that copy up
(`CorruptOnlyCopyTest.ResultWithoutHeaderAndLogIsUnavailableUntilAnotherHolderReturns`). If every holder runs and has lost its
copy, `data_loss` is possible, and was not tried. The 404 remains only where a node does not ask all workers before a denial.

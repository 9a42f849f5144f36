# A stale copy was served while the complete ones were on nodes that the backup lacks

**Found by** a model-run review of [an earlier fix](stale-copy-hides-moved-match.md), whose limit was a known issue.

**How it showed.** Twelve matches of 0.3.0 ran on three nodes at a backup. One node was killed, the others were drained to three
new ones, and the matches ended. After an upgrade and a restore, all twelve lacked saved events: they were served as `aborted`,
with about 22 of 449. The complete copies became orphaned files.

**Cause.** Without an incarnation, only a copy's replica id or node could tie it to an old record.

**Fix.** The holder of an identified copy writes the match's creation time into the aborted record. A copy with that creation
time, within the 5 minutes that a merge allows, is of the same match if it reaches the record's term and tick. While a member may still
write that time, other holders wait instead of giving their copies up.

**Cost.** The optional field `creation_time_ms`. A waiting holder reads the record at intervals that grow from 500 ms to 30 s, until the
acknowledgement. It logs `archive_error` only from 2 minutes after the abort, and a drain cannot pass its copy on.

**Tests.** `StaleMemberTest`; its three tests that expect the complete result fail without the fix. In one run on real processes,
all twelve results were complete.

**What remains** has no fix that never serves a wrong result. If no node of the record has a copy, two histories leave the same
record and files. In one, the match has moved to the holder. In the other, the holder was down while its match was acknowledged
and expired, and a later match with the id lost its disks. Release 0.3.0 need not leave a trace of that expiry, and its record
has no creation time. So the result stays `unavailable` (`MovedMatchKnownIssueTest`).

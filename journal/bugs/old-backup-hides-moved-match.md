# An old backup hid the result of a match that had moved

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A match of 0.2.0 or 0.3.0 ran at a backup, lost all its replicas to a rolling restart, and ended. After the upgrade
and a restore, its result was `unavailable` for good, although three running nodes had it.

**Cause.** Neither the record nor the copies have an incarnation, and they share no replica id. With 0.2.0, the restored store
has a new identity, so the copies seemed to be of another cluster. With 0.3.0, the abort after the restore set a late `end_time`,
so they seemed to be of an earlier match with the same id.

**Fix.** A node that has hosted a replica of the record's match has run after any earlier match expired, and has given up that
match's copy. So a copy on such a node, which reaches the record's term and tick, is of this match. Its holder writes the copy's
replica id into the record, which then identifies it after transfers and restarts too.

**Tests.** `MovedMatchTest`. The three tests that expect a result fail without the fix.

**Limits.** A holder on any other node needs [a later fix](stale-member-hides-later-copies.md).
If no node of the record has a copy, the result stays `unavailable`, and the files are kept. The rule is no proof if
such a node's disk was restored from before the expiry of an earlier match with the same id, or if two clusters of releases
before 0.4.0 share their keys, build, match id, node name and machine.

**Rejected without an implementation.**

- Applying the age bound only to `ended` records, as 0.3.0 did. The first copy makes the record `ended` with the same late
  `end_time`, and any aborted match would accept the copy of an earlier one.
- Dating the record by the last gap in `continuity`. A node of 0.3.0 can expire a record and reuse its id right after a gap.
- Accepting every copy with the position of a listed one. Matches of a fixed length all end at the same position.

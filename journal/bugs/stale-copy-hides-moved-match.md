# A stale copy hid the complete copies of a match that had moved

**Found by** an independent, model-run test of [that fix](old-backup-hides-moved-match.md), with an upgrade from 0.3.0.

**How it showed.** One node was killed after the backup, and the others were restarted in turn. After the restore, 13 of 24 ended
matches were served as `aborted` with about 23 of 427 events and `may_lack_events`. Their complete copies became orphaned files.

**Cause.** A record counted as one from a backup only while it listed no copy, or one of a later term. The killed node's copy
has the record's term, and could be listed first.

**Fix.** The later term of the copy that is being compared counts too. The order of the listings no longer matters.

**Test.** `MovedMatchTest.CompleteCopiesAreServedAfterAStaleCopyIsListed`.

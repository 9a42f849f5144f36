# `match export` printed a creation that had lost its id

**Found by** an independent, model-run test of the core, without any fault.

**How it showed.** A backend repeated a creation at another node during the level load. One match was played. For 4 of 8 such
matches, `match export` printed one unconfirmed event and no result, `replay` verified 0 ticks, and both exited with 0.

**Cause.** The request that loses the id has already journaled its level under an incarnation of its own. The tools chose the
incarnation that was created last. 0.3.0 has no incarnations, and chose the longest log.

**Fix.** `list_incarnations` puts the matches that ran a tick first. Both tools use it. A node never chooses an incarnation by time:
it compares with the record.

**Test.** `FailoverJournalTest.ExportPrefersThePlayedMatchToALaterCreationWithoutFrames`.

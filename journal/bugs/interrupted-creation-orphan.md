# An interrupted creation left an orphaned file and a false alert

**Found by** an independent, model-run test of the core, which got 14 such files in 30 minutes of random faults.

**How it showed.** A node was killed between its level load and the write of the record, in a game that emits an event in
`Game::start`. After its restart it logged `archive_error`, and kept an orphaned file for good.

**Cause.** A copy without a tick was deleted only if it had no event, and only if no other match had taken the id.

**Fix.** Both conditions are gone. The events of tick 0 are [saved only with tick 1](start-events-before-fsync.md), so such a
copy is never one of the two that a saved event needs.

**Test.** `InterruptedCreationTest`, with and without another match that has the id.

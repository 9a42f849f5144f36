# The upgrade raised `saved_tick` within one `result_revision`

**Found by** an independent, model-run test of the upgrade from commit 746c1906, on real processes.

**Symptom.** The `saved_tick` of an aborted result rose by the upgrade alone, for example from 3 to 63, and its revision stayed.

**Cause.** `saved_tick` is computed at each read, by [a new rule](../saved-tick.md), and the revision is stored.

**Fix.** A revision below 2^32 is the old program's counter. If the two rules differ for such a row, each read derives a revision from the content. The row keeps
the counter, so an old node's answers stay consistent too. The alternative, the old `saved_tick` for old rows, could exclude delivered events.

**Cost.** A backend that has read such a result from an old node gets `failed_precondition` from a new one, and reads it again. The reverse holds too.

**Test.** `FormerRevisionTest`.

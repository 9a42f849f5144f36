# The list kept an old `free_seat_count` while the primary's node lacked the store

**Found by** an independent, model-run test of the core, on real processes.

**Symptom.** 25 s after a match had become full, the list still showed all its seats as free (2 of 2 runs).

**Cause.** Every voter's report kept the row live, but only the primary's had the count.

**Fix.** A standby reports the count too, while it is less than 500 ms behind the tick schedule. So neither a lagging nor a cut-off one overwrites a newer count
with an old one.

**Cost.** A worker counts the seats of its standbys at each load update, outside the ticks (not measured). The store writes a count only if it has changed.

**Remaining.** The count still ages if only witnesses reach the store.

**Test.** `RosterTest.ListHasTheFreeSeatsWhileThePrimaryLacksTheStore`.

# The API served the events of tick 0 before any disk had them

Two independent, model-run tests found this, by stalling the journal threads of all nodes.

**How it showed.** `events` listed what `Game::start` had emitted. After a kill of the nodes, those events were gone.

**Cause.** `saved_tick` is 0 both before the first fsync and for tick 0. Clients were not affected, because their release
waits for `saved_tick` to rise.

**Fix.** `EventLog::count_saved_events` counts nothing for a saved tick of 0. `match export` had the same mistake when it
marked events as confirmed, and now uses it too.

**Cost.** The events of `start` can be read once tick 1 is saved, and not right after the creation.

**Test.** `StartEventsTest.AreServedOnlyAfterTwoMachinesHaveFsyncedThem`.

# A restored row of a pruned match hid the later match of its id

**Found by** a model-run review of the changed tests, and repeated on real processes by an independent, model-run test of the store.

**How it showed.** The later match's result gave 404, "acknowledged", although nobody had read it.

**Cause.** The first row of an id owned it, and the backup had the earlier one.

**Fix.** A match that was created over 12 hours after the owner takes the id. In recovery mode, a finished row that is old
enough to have been pruned answers no request without an incarnation.

**Cost.** In recovery mode, results with a chosen id that are over a day old need their incarnation.

**Tests.** `RestoredRowOfAPrunedMatchDoesNotHideTheLaterMatch`.

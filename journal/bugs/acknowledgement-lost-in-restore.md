# A restore offered acknowledged results again although their holders knew better

**Found by** a model-run review of the changed tests.

**How it showed.** Every retained result that was acknowledged after the backup was offered again.

**Cause.** A node ignored the acknowledgement in its receipts.

**Fix.** A node reports the acknowledgement of a whole result once a receipt has shown it. A model-run review found that such a
match then had no entry for `includes_acknowledged`. It now gets one, as does an imported acknowledged match.

**Cost.** None. The node keeps that in memory and learns it only with its next report, so delivery remains at least once.

**Tests.** `HoldersRestoreAnAcknowledgementThatTheyHaveSeen`, `StoreFeedTest.HasEachCompleteResultInOrder`.

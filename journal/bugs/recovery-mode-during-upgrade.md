# During an upgrade, recovery mode started without a loss and did not end

**Found by** an independent, model-run test of the operator's tools, with installations of 746c1906 and of this version.

**How it showed.** The old program's `store prune` started recovery mode. While any old node was listed, no recovery finished, so chosen ids and lists got `unavailable`.

**Cause.** The old prune raises the watermark after its deletions, so the new trigger took them for a loss. A pass counted only if it had stored
the mode's own time, but an old node stores the start of its pass.

**Fix.** The trigger ignores rows that were acknowledged over 12 hours before the newest heartbeat. Any time after the mode's start counts as a pass. An ordinary pass of
a new node stores the time of the last mode that it has seen, so it still cannot count for one that commits later.

**Cost.** A deletion by hand of such old rows frees their ids, as a prune would. If the store's clock steps back to before the previous recovery, the passes of that one count again.

**Tests.** `PruneOfAnOlderProgramStartsNoRecoveryMode`, `PassOfAnOlderNodeCountsIfItStartedInRecoveryMode`.

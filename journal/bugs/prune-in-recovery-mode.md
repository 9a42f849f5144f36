# `store prune` in recovery mode made the store refuse results that were not uploaded yet

**Found by** a model-run reading of the store's code.

**How it showed.** A prune raised the watermark above retained results that the backup lacked. Their nodes then deleted them as pruned.

**Cause.** The prune ignored recovery mode.

**Fix.** It returns `unavailable` in recovery mode.

**Cost.** A daily prune fails during a restore.

**Tests.** `PruneDuringARecoveryLosesNoResult`.

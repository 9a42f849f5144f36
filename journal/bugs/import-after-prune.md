# After a prune, `migrate` dropped results and reservations, and exited with 0

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** An unacknowledged result of 40 days was counted as acknowledged and gave 404. After any prune, `--ids-only` reserved
no id, and a repeated creation started a second match.

**Cause.** The store refuses a report without a row if it is older than the prune watermark or has no date. The import dated
its reports by the old matches, left reservations undated, and counted each refusal as an acknowledgement.

**Fix.** A report is dated by the dump's file. No import of that dump can have been acknowledged earlier, so only a later
watermark can hide a pruned row. The import names each unacknowledged match that the store refuses, and exits with 1.

**Cost.** A new dump of an old cluster whose imported results have been acknowledged and pruned offers them again.

**Tests.** `PruneBeforeTheImportDropsNoIdAndNoResult`, `DumpFromBeforeThePruneWatermarkFailsForEachUnacknowledgedMatch`.

# `store status` listed nodes as reconciled that had reported nothing to the restored store

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** 0.4 s after the database was replaced, all nodes were reconciled. After `recover --finish`, a result gave 404, and a
repeated creation started a second match.

**Cause.** A node sent only the duration of its pass. The restored database counted a pass that the previous one had confirmed.

**Fix.** The node sends the recovery time that the receipts of the pass had, and the store ignores any other.

**Cost.** In recovery mode, a reconciled node repeats that request with each heartbeat and each batch of reports.

**Tests.** `PassOfThePreviousDatabaseDoesNotCount`, `RecoveryModeRefusesNewIdsAndTracksTheNodes`.

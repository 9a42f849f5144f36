# A backup of etcd from 0.2.0 hid every later result

**Found by** an independent, model-run test of the upgrade.

**Symptom.** After the restore, results from after the upgrade were `not_found`, and their ids could be taken.

**Cause.** The backup has `continuity` but no `identity`, so the nodes drew a new id. They dated that id by the first
period of the continuity, and concluded that another cluster had been using the store.

**Fix.** A new identity puts an empty period with its own time in front of the others. A copy is still foreign if a period
covers its match's creation. Dropping the old periods was rejected, because they are the only sign of what 0.2.0 has expired.

**Cost.** The prefix of another cluster that stopped under 0.2.0 looks like such a backup.

**Test.** `BackupWithoutIdentityTest`. With real processes, three of three runs restored all results.

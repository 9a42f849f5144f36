# A key rotation disabled the repetition of lost acknowledgements

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** After a backup, a rotation of the cluster key and a restore, no acknowledgement was repeated, nor after any
later restore: 24 of 24 were lost. A rotation under 0.3.0, before the upgrade, had the same effect.

**Cause.** A node compared [its log](lost-acknowledgement.md) only with a store whose `identity` had the fingerprint of one
of its keys. The restored one had only that of the removed key.

**Fix.** The condition is gone. The comparison needs no trust in the store, because it changes only a record or claim that
names the logged match's random incarnation or replica id.

**Rejected.** Trusting the id in `origins.two`. A node's second start on a wrong prefix finds that id there too, and would
then restore its results into the other cluster.

**Cost.** A node on a wrong prefix adds its logged incarnations to the other cluster's ledger, as it already did if the keys
were the same. They match nothing there, but can evict the oldest entries of a full bucket.

**The same condition elsewhere.** The fingerprints also decide whether a file of another store id, or of 0.2.0, may restore its
record. There they are the only evidence, so they stay, and [that case is open](result-of-interim-store.md).

**Tests.** `AcknowledgementRecoveryTest.AcknowledgementIsRepeatedAfterAKeyRotation`, and
`MatchOfAnotherClusterWithTheSameIdIsNotAcknowledged` for the wrong prefix.

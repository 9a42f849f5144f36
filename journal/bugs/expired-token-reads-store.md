# Each connect with an expired token read the store

**Found by** an independent, model-run test of the guards, on real processes.

**Symptom.** Clients that repeated the token of a finished match delayed the backend's requests to the store.

**Cause.** A referral used the API's resolution, which reads a finished match's row for its acknowledgement and the owner of its id. A token names its incarnation, and needs neither.

**Fix.** A referral answers from a cached final record of that incarnation.

**Test.** `RepeatedExpiredTokenDoesNotReadTheStoreEachTime`.

# A repeated attempt to read events ignored `result_revision`

**Found by** an independent, model-run test of the core, on real processes.

**Symptom.** An unresolved match resumed with another primary, and replaced its unsaved events. A read with the old `result_revision`, at a node that had
cached the old primary, got 200 and a page of the other history (2 of 2 runs).

**Cause.** From the second attempt on, `EventPageFetch` built each part's request from three fields, so the replica never saw the revision.

**Fix.** A part is a copy of the request with another range. It costs nothing.

**Test.** `EventPageTest.RepeatedAttemptChecksTheResultRevision`.

# A read of events got the answer of an older read

**Suspected by** an independent, model-run test of the core, from the code. Reproduced on the simulated cluster. On real processes
with a delayed store, 1 of 3 reads got acknowledged events, and 0 of 3 with the fix.

**How it showed.** A request with `wait_s` got `not_found` for a match whose creation was confirmed before that request. It also
got events of a result whose acknowledgement was confirmed before it. Both need another waiting request at the same node and event.

**Cause.** `EventReader` lets a request join a read that is in progress, as `CompletionReader` once did.

**Fix.** Such a request gets a new read if the answer is an error or a page of a result. It still takes a running match's saved
events, which never change, so following a match costs no further read. A request whose `wait_s` ends before its group's next
answer still gets an empty page.

**Tests.** `WaitingRequestTest.EventReadFailsIfTheResultWasAcknowledgedBeforeTheRequest` and
`EventReadFindsAMatchThatWasCreatedBeforeTheRequest`.

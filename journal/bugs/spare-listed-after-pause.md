# A primary that resumed from a pause listed a spare that was gone

**Found by** seed 955 of the sweep, after [another fix](cut-link-requests.md) had changed its timing. It was not shown on real processes.

**How it showed.** A primary without a standby was paused for 13.5 s. It then listed its spare at once, and logged
`standby_set_complete`. When it failed 5 ms later, no replica took over. The match had lost two replicas, so only the log was false.

**Cause.** An acknowledgement that had waited in the socket during the pause counted as a current answer.

**Fix.** A primary or a candidate lists a spare only after an answer that arrives once the pause's grace time is over.
The seed's scenario failed for 4 of 60 seeds before, and for none after.

**Test.** `SpareTest.AcknowledgementFromBeforeAPauseOfThePrimaryListsNoSpare`.

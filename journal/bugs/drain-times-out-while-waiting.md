# A drain that only waited for a broadcast exited with status 3

**Found by** an independent, model-run test of the operator's tools, in 4 of 7 runs with the store 20 ms away.

**Cause.** An empty node outlasts `drain_timeout_s` while it waits for a delayed broadcast or for `api.drain_delay_s`. If a match that it had handed over ended
then, its outbox had work for a few round trips. The deadline had passed and the last upload was old, so that work got no time.

**Fix.** Being empty counts as progress, so new work gets the usual 10 s.

**Test.** `UploadTest.MatchThatEndsWhileAnEmptyNodeAwaitsItsStopTimeDoesNotFailTheDrain`.

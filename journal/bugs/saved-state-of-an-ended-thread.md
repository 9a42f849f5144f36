# A match's first saved state was read from freed memory

**Found by** the test suite under AddressSanitizer, before any release had the bug.

**Symptom.** A game's process crashed in its response to the start of a match. Without the sanitizer, it could have sent wrong saved bytes.

**Cause.** To save a copy, the response pointed into the buffer of `Simulation::save_game`, which belongs to the calling thread. A match starts on a
thread of its own, which had ended by the time of the response.

**Fix.** `GameServer` takes that buffer over by a swap.

**Test.** `FailedAllocationInARelevanceRuleEndsTheProcess` fails in its set-up under AddressSanitizer without the fix.

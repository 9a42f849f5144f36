# A drain with a corrupt copy left a result on one machine

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A result had two copies, and one had a flipped byte. The drain of its node exited with status 0, and the
other holder had the only copy until its next check.

**Cause.** A node gave up a corrupt copy as soon as one other holder had verified its own, also during a drain.

**Fix.** A draining node requires two. With fewer, it rebuilds its copy and hands that over like any other.

**Test.** `DrainVerificationTest.CorruptCopyIsRebuiltIfOnlyOneOtherMachineHasTheResult`.

**A regression of that fix,** found by another independent, model-run test. If the copy could not be rebuilt, the retries came after
5 and 15 s, so the drain exited with status 3 although the other holder had sent its copy meanwhile. A draining node now retries every
second (`DrainSucceedsOnceTheOnlyIntactHolderHasSentItsCopy`).

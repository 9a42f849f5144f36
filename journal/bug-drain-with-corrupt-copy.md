# A drain with a corrupt copy left a result on one machine

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** A result had two copies, and one had a flipped byte. The drain of its node exited with status 0, and the
other holder had the only copy until its next check.

**Cause.** A node gave up a corrupt copy as soon as one other holder had verified its own, also during a drain.

**Fix.** A draining node requires two. With fewer, it rebuilds its copy and hands that over like any other.

**Test.** `DrainVerificationTest.CorruptCopyIsRebuiltIfOnlyOneOtherMachineHasTheResult`.

# A learner behind a short delay was neither listed nor dismissed

**Found by** the review of [the fix for a standby behind a queue](standby-behind-a-queue.md).

**Symptom.** A learner's link got a lasting delay of 250 to 600 ms. Its match kept one standby for as long as the delay lasted, although other machines had room.

**Cause.** A learner is listed within 250 ms of the log, but was dismissed only beyond 600 ms.

**Fix.** The primary also dismisses a learner whose delay has stayed above 250 ms for 2 s without shrinking. A search does not find that machine again, because
its probes time out after 150 ms.

**Not chosen.** Listing it would slow a takeover by several of its round trips. One limit of 250 ms for each single delay would dismiss a learner that a large
checkpoint has stalled once.

**Test.** `StarvedMachineTest.LearnerWithAShortDelayIsListedOrReplaced`, which was an expected failure.

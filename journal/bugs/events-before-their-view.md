# A full event queue returned events before their view

**Found by** the model that wrote an [earlier fix](held-events-deadlock.md), as a cost of that fix.

**Symptom.** With `kAfterView`, a client whose snapshots were lost while its queue was full got events of later ticks.

**Cause.** The client took every stall for the end of its session, after which no view comes.

**Fix.** It infers the end from the messages, without a new flag. Only the replica of an ending session sends events or a link
status as a standby, or keeps sending 200 ms after its tick has last advanced.

**Test.** `HeldEventTest.FullQueueReleasesNoEventBeforeItsViewDuringAStall`.

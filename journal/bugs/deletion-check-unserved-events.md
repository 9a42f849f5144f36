# The deletion check reported events that the store had

**Found by** the sweep, with seeds 70002164 and 70009655 at 1418bb65: "was deleted, but its saved event 3 is neither in the store
nor acknowledged".

**Cause.** The check asked only what the store served at the deletion. In both runs `tickwire_event_pages` had the event with the
same hash. It was past the saved tick of a replica that was no longer listed, so it waited for another replica's upload. In the first
run the result was also acknowledged. In the second, the store was restored between the node's lookup and the deletion, and another file
on that disk had the event. Nothing was lost.

**Fix.** The check also accepts an event that is in the pages of a finished upload at the deletion, but only if the store serves it at the
end of the run, or a backend has read it before its acknowledgement.

**Test.** `FinishedMatchCheckTest.UploadedEventsJustifyADeletionOnceTheyAreServed`. The two seeds no longer reach this state.

# `min_free_seats` listed unresolved matches

**Found by** an independent, model-run test of the results.

**How it showed.** The example backend tried to fill a match whose voters were gone, and assigned its player after 17 s instead of 2 s.

**Cause.** The filter used the last reported count in every phase.

**Fix.** An unresolved match has no free seats. The stored count stays, and applies again if the match resumes.

**Cost.** None.

**Test.** `BoundedRequestTest.UnresolvedMatchHasNoFreeSeats`.

# A nearly full worker refused the standby that a takeover waited for

**Found by** a reading of the admission rules, in the search for the causes of [a region's aborts](standby-behind-a-queue.md).

**Cause.** The last thing that a worker refuses is a standby for a match that has no other. It recognized those matches by `standby_count = 1`. A match
with `standby_count = 2` that had lost both, or whose last standby was taking over, got the lower limit of a second standby. That is zero on a
worker that is behind, so the match did not resume.

**Fix.** The request says that the match is stalled, and the worker applies the higher limit. The message's size is unchanged.

**What remains.** A worker whose ticks and minimum rate take all of its time refuses even that standby. If all do, the match waits.

**Test.** `SaturatedWorkerAcceptsTheLearnerThatATakeoverWaitsFor`.

# The last page of an aborted match ended before the result's last tick

**Found by** an independent, model-run test of the core.

**How it showed.** The backend read a result with `last_tick` 67 and no missing node. The holder of the longest copy then failed,
and the last page of events ended at tick 62. No saved event was missing, only unconfirmed ones, and the longer copy was kept.

**Cause.** Each read uses the best copy that answers, and only a result says which nodes are missing.

**Not changed.** `is_last_page` covers the saved events. Withholding it until the backend has read the same copy's result would
stall a backend that reads the events first, which 0.3.0 allows. The manual now says to read the result after the events.
There is no new test.

# No scenario reached the wrap of a counter

**Found by** independent, model-run tests that played for 65,536 inputs. They lost acknowledged inputs in code that had
passed 100,000 seeds of the sweep.

**Cause.** The longest match of the sweep lasted about 90 s.

**Fix.** About one seed in 1,000 plays until just before a session's 65,536th input, and starts its faults there. That
crosses the wraps of the applied input, the server's packet number and the spawn key. The 16.4 s wrap of report times was
already in the sweep's old matches. Such a seed takes about 7 s. The other seeds keep their scenarios.

Starting a session with high counters was the first plan. It would have missed this bug: the value in question was stale
since the join, and is wrong only once the session has advanced by half the counter's range.

**Not reached.** The client's packet number wraps after three days, and an object's generation after 65,535 reuses of
its index. `WorldTest` covers the latter.

**Test.** `CounterWrapTest`. At 0.3.0, such a scenario reported 14 violations.

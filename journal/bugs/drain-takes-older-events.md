# A drain took a running match's older events with it

**Found by** an independent, model-run test of the core, on real processes.

**How it showed.** A match had lost both original replicas while its new standby was fetching. Their nodes restarted, were drained, and exited with 0.
The match's older events were unreadable until its end, and a restore of the store then lost them.

**Cause.** The drain counted a running match's file as done once the store had its pages. The replicas fetch only from nodes.

**Fix.** A replica answers a node's offer of its file with the end of the events that it lacks. A drain waits while any replica gives such an answer.

**Cost.** A drain takes one more round trip, or 500 ms if a listed replica is silent. A silent replica is not waited for, because it may be gone.

**Test.** `DrainOfAFormerReplicasNodeWaitsUntilTheMatchHasItsEvents`.

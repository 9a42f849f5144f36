# A rollout left results on no running node

**Found by** independent, model-run tests of the storage and of the operator's tools.

**Symptom.** Cordoned or drained nodes exited, mostly with status 0, and some unacknowledged results then gave 503. No
fault was needed. A hundred results, one large result, or the records of exited workers were enough.

**Cause.** The evacuation made one attempt for each copy.

- It started all copies at once, and took the refusal of a busy target as final.
- The chunks of a transfer did not count as progress, and a transfer had 30 s.
- It probed an [old sample](stale-worker-sample.md) one worker at a time. Of the other builds it read only 64 keys,
  which could all belong to a retired build.
- A drain started it only after the last replica had left, so a drain that timed out never did.

**Fix.** `CopySender` sends four copies at a time. It waits for a busy target, and a copy without enough targets is tried
again. `CopyTargetFinder` probes sample after sample of every build in parallel. `EvacuationProgress` counts a chunk, a
checked copy and a probed worker once each, so that retries cannot keep a node running. A drain starts the evacuation at
once.

A stop that leaves replicas or results behind exits with status 3, and the systemd unit does not restart it. With status
1, the unit had returned a drained node to service.

The first version counted the first chunk to every target as progress. With targets whose disks were full, the nodes then
ran for 50 s instead of about 10.

It also counted any target that already had the file. A further independent, model-run test showed that the record might
no longer list that target, so the result gave 503 until the target's next audit. Such a target now gets a transfer too,
which makes it list itself.

**Cost.** A node with a result and fewer than two other machines waits for 10 s before it exits.

**Tests.** `EvacuationTest` and `NodeStopTest`.

# A broadcast was lost in a drain after an abort, or never ended

**Found by** independent, model-run tests of the clients and of the operator's tools.

| Symptom | Cause | Fix | Test in `BroadcastTest` |
| --- | --- | --- | --- |
| Nodes that were drained after an abort exited at once, and the delayed segments were lost. | Only a segment that is marked as the last kept a node, and an abort has none. | A replica also reports its abort. | `CordonedNodesServeTheSegmentsOfAnAbortedMatchBeforeTheyExit` |
| After the loss of two replicas, the next segment gave 503 for 11 minutes. | The end of an aborted match needed a majority of its replicas. | One replica that still has segments suffices. | `EndsAfterAnAbortThatLeavesOneReplica` |
| An expired broadcast was pending if one node had left. | The end of an ended match needed every replica. | The same rule as for an abort. | `ExpiredBroadcastHasEndedAlthoughANodeOfItsMatchIsGone` |

nginx counted those 503s against the nodes, which stalled other matches' viewers, so its configuration has `max_fails=0`.

**Cost.** If the only replica with a later segment is cut off, viewers can be told of the end before that segment.
That was a wrong answer, so [a later fix](broadcast-ends-early-at-cut-off-standby.md) withdrew the second row's rule and replaced its test.

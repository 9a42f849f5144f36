# A cordoned node refused requests and took new matches, and a drain waited for a level load

**Found by** independent, model-run tests of the backend's API, the storage and the operator's tools.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A cordoned node with four workers and one match answered three of four requests with 503. | Each idle worker stopped by itself, and still got its share of the requests. | The node skips stopping workers, and refuses only when all are stopping. |
| One of three machines got a standby of every new match after its cordon, and never exited. | The match started with one standby, and the search for the second looked like a repair. | A cordoned worker only restores a number of standbys that the match has had. |
| A drain timed out while a creation loaded its level. | The node waited for requests that it had forwarded, and for creations that it hosted. | Both get `unavailable`, which is safe to repeat. |
| Cordoned nodes never merged the older events into a partial result. | A merge is a transfer, and a cordoned worker refused all transfers. | It accepts a transfer for a copy that it already has. |

**Cost.** While one of three machines is cordoned, new matches have one standby. A level load that a drain interrupts
starts again on another node.

**Tests.** `NodeStopTest.CordonedNodeWithIdleWorkersAnswersEveryRequest`, the tests of `EvacuationTest` whose names start
with `Cordoned` or `DrainDoesNotWait`, and `CopyMergeTest.CordonedHoldersMergeOlderEvents`.

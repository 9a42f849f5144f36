# Two reads of a running match's events needed the store

Found by independent, model-run tests of the results and the quorums, during a store outage.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A node of another build answered a decoded read with 503. | It loaded the event types only from the store. | It first asks a node of that build. | `EventDecodingTest` |
| Older events stayed unreadable, although the nodes that had them were back. | A node offered its file only after it had read the match's row. | After each failed report it also offers the file to the replicas of the newest record that it knows. | `EventHistoryTest.HistoryIsFetchedFromARestartedNodeDuringAStoreOutage` |

**Cost.** The first decoded read of a build waits 200 ms longer if the chosen node is down or of an earlier release. During an outage, each
retry of a report sends up to three datagrams for each running match of which the node has a file.

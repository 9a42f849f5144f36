# Changed tests of the guards

| Test | Change | Reason |
| --- | --- | --- |
| `WebSocketGatewayTest`, `open_admitted_stream` | The stream is admitted by a datagram of a session, and no longer by a ConnectReply. | A refusal is a ConnectReply too. `ReplyToAConnectLeavesTheConnectionPending` asserts the opposite of the old set-up. |
| `CommandLineTest`, `start_in_background` | It waits for `node_started` instead of parsing the log's first line. | A warning about disk space can precede it. |
| End-to-end tests that start a node or `doctor` | They set `journal.min_free_mib` to 1. | They are not about free space, and failed when other jobs filled the disk. |

An independent, model-run review found each of these as strict as before.

Also reviewed: `NodeStopTest.UncordonedNodeTakesMatchesOnItsIdleWorkersAndCanStopAgain` waits for its free slot, instead of expecting it
within 2 s, which was a bound on speed.

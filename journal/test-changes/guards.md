# Changed tests of the guards

| Test | Change | Reason |
| --- | --- | --- |
| `WebSocketGatewayTest`, `open_admitted_stream` | The stream is admitted by a datagram of a session, and no longer by a ConnectReply. | A refusal is a ConnectReply too. `ReplyToAConnectLeavesTheConnectionPending` asserts the opposite of the old set-up. |

# One player took all WebSockets and descriptors of a node

**Found by** an independent, model-run test of the guards. One session held 9,983 connections, and a revoked token 300.

**Cause.** Any ConnectReply, even a refusal, and any path challenge ended a connection's pending state, after which no limit
per player applied. The limit of connections ignored the limit of open files.

**Fix.** Only a datagram of a session ends that state. The connection then counts for the token and the connection ids that it
has claimed, each of which keeps its four newest connections. The gateway cannot verify a claim, so it counts all of them, and
allows four. Connections take at most half of the descriptors.

**Cost.** A player who has captured a datagram of another session can claim its connection id, and so close that session's
WebSockets, which its client opens again. An independent, model-run test showed that.

**Tests.** `WebSocketGatewayTest.ReplyToAConnectLeavesTheConnectionPending`,
`SessionKeepsOnlyItsNewestConnectionsWhateverElseItClaims`.

# A browser with 1.5 kB of cookies could not open a WebSocket

**Found by** an independent, model-run test of deployments: the node reset the connection, and counted no refusal.

**Cause.** Beast's `async_accept` reads the request into a buffer of 1,536 bytes.

**Fix.** The gateway reads the request itself, up to 32 KiB, and counts a larger one as refused.

**Cost.** A pending connection can hold about 64 KiB more until its handshake ends. A node has at most 1,024 of them.

**Test.** `WebSocketGatewayTest.UpgradeRequestMayHave32KiB`.

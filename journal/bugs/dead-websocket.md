# A dead WebSocket to the primary was never replaced

**Found by** an independent, model-run test of the clients: with one TCP connection dropped, a client had no view for 20 s and then timed
out.

**Cause.** All connections shared one silence timer, which the standbys' answers restarted.

**Fix.** While the client is stalled, each connection also has its own timer, in the C++ and the JavaScript client. It cannot run at other
times, because a standby answers only a stalled client.

**Cost.** None while a client plays.

**Test.** `StreamFallbackTest`, and tests/browser/sockets_test.mjs.

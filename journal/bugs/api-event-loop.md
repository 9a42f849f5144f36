# The API hung with 128 connections, and senders without a credential could occupy it

**Found by** independent, model-run tests of the runtime and of the backend's interface.

**Symptoms.**

- When exactly 128 connections became readable together, none got a response for 30 s.
- One connection that stopped in its TLS handshake used a whole core.
- 1,000 connections that requested long paths, or `/metrics`, delayed other requests beyond 5 s.

**Causes.** In epoll mode, libmicrohttpd 0.9.75 waits again after a full batch of 128 events before it handles them,
and keeps a connection marked readable when its handshake needs more data. The router split the whole path once for each
route. Every request for `/metrics` read `/proc` and formatted all series.

**Fix.** The server uses the library's poll mode. The router compares a prefix and a suffix. Above 20 requests per
second, `/metrics` repeats its last text.

Poll mode alone made one thing worse, because it accepts one connection per pass. While 1,000 new connections sent
requests, the slowest health check took 1.4 s instead of 0.09 s. `BatchAcceptor` accepts up to 64 per pass, which gave
0.08 s. With requests for `/metrics`, the slowest fell from 3.3 s to 0.2 s. Each figure is one run on a shared machine.

**Cost.** Each pass of the API's thread polls every open connection.

**Tests.** `ApiTest.AnswersExactly128RequestsThatArriveTogether`, `TlsTest.UnfinishedHandshakeUsesNoCpuTime` and
`UnauthenticatedCostTest`. No test bounds the time of routing or accepting.

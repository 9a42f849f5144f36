# `UdpClient` could not search for replicas

**Found by** two independent, model-run tests, of the connectors and of the limits. A client timed out in a running match.

**Cause.** While the client was stalled, its transport took every Challenge for the answer to its own test of UDP, and
dropped it. A search runs only in that state, and needs a Challenge's cookie. The search's tests used `Client` without that
transport.

**Fix.** The transport passes every datagram on. A client without an active handshake ignores a Challenge.

**Test.** `UdpClientTest.FindsAReplicaThatItHasNeverHeardOf`, through the shipped transport and a real socket.

# Bots on real processes bypassed the client's transport

**Found by** the analysis of [a bug that no scenario had shown](udp-client-cannot-search.md).

**Cause.** A bot had `Client` and a socket of the server's runtime. It never ran `ClientTransport`, `ClientSocket` or `NativeSocket`: the probes of
UDP while stalled, the change between UDP and WebSocket, the choice of the IP family, and the renewal of a silent socket. Only a link with
`blocks_udp` ran `StreamFallback`, without its UDP side.

**Fix.** The first path of a bot is a `ClientTransport` below the link model, as in a `UdpClient` with `added_link`. The bot asks the kernel for each
datagram's time of arrival, so a late read still adds nothing to the view lag. `UdpClient`'s own frame loop, its handling of pauses and its closing
thread remain outside the scenarios, because a bot has a clock of its own.

**Check.** In a scenario with six nodes, all clients have a blackout of 6 s, during which three primaries are killed in turn. It passes. With the
old bug put back into the transport, all 8 clients time out.

**Cost.** The transport's sockets have no GRO, so loopback splits GSO messages in the node's CPU time. With all bots on that transport,
`peak_failover` with 6 matches took 2,400 and 2,437 us per tick instead of 2,270 and 2,291, on a busy machine. A third pair was disturbed by other load. The bots' own
CPU time was equal. Runs with `pin_cores` therefore use it for one bot in 16. Two further pairs then took 2,006 and 2,137 us, against 2,161 and 2,133.
Their view lag at p99.9 was 101 and 126 ms, against 101 and 100, on a machine that was too busy to compare tails.

**Test.** `TransportSocketTest.BotFallsBackToWebSocketIfUdpGetsNoAnswer`.

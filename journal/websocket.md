# A stream transport for players without UDP

With UDP blocked, a client timed out after 10 s. The fix must cost the UDP players nothing, and keep failover.

## Where the stream ends

| Option | Verdict |
| --- | --- |
| Each worker polls its own TCP connections | Not built. It puts handshakes and system calls per player on the tick thread. |
| One connection to any node, with the destination in each message | Not built. It needs one port only, but that node's failure then interrupts matches that it does not host, and the relay must know which destinations are allowed. |
| One connection per replica, relayed by a thread through a local UDP socket | Chosen. The worker, the token and the protocol are unchanged, and a change of transport is a change of address, which the protocol already handles. |

The relay would have made all stream clients share one source address, and with it the worker's limit on invalid requests. So it
derives a loopback address from each client's network.

The node uses Boost.Beast, whose headers cost about 30 s per build and add no dependency to an installation. The client has its own
framing of about 60 lines: it talks only to nodes, and a library would have to be bundled for four platforms.

## Returning to UDP

Sending each datagram on both transports would make the replica challenge the two addresses in turn. The client repeats its Hello
instead, which a worker answers without state. A network might pass that and block the rest, so the interval doubles with each
fallback.

At first any UDP datagram counted as an answer. The independent check blocked only the uplink: snapshots kept arriving, and all 31
such clients timed out. While a session is stalled, only the answer to a Hello now counts.

## Stale snapshots

A limit on unsent bytes would cut every full snapshot, which is one burst. A limit on the time for which any bytes are unsent
passes bursts and ends standing queues. 30 ms is two ticks, and no other value was measured.

## Measuring

The kernel had no netem, so the benchmark relays packets between two TUN devices. It also refused CUBIC as a namespace's default,
so only the host's BBR was measured. `docs/websocket.md` has the current table. At 80 ms and 2% loss, the rate fell to 45 views per
second, where UDP keeps 59. The first guess was that the send budget takes a retransmission's delay for a queue; see
below.

## One retransmission is no queue

`link.blocks_udp` runs the client's own fallback over a modelled TCP, so that the simulator can trace what the kernel's TCP had
shown. `scenarios/udp_blocked.toml` failed at once: its TCP players, at 0.5% loss, got 53 snapshots per second, and 55 are required.

| Change, simulated | Snapshots per second, p50 | View lag p99, p99.9 |
| --- | --- | --- |
| None | 53 | 106, 146 ms |
| The delay step of a stall excludes 1.5 round trips | 53 | 101, 149 ms |
| So does the silence that marks a link as one that queues | 60 | 90, 137 ms |

The guess above, the send budget, was wrong, and so was the next one, the stall detector. A count of the skipped snapshots by cause
showed that 95% were skipped because a silence without loss had classified the link as cellular. The worker recognizes a stream by
the relay's address, so a worker that is bound to one IPv6 address still has the old behaviour. The second row was not tested for
removal after the third. With the kernel's TCP at 80 ms, the rate rose from 56 to 60 at 0.5% loss, from 45 to 57 at 2%, and from 21 to
29 at 10%, in one run each.

## TLS

| Option | Verdict |
| --- | --- |
| nginx in front of each node | Not built. The gateway would see an empty socket while stale snapshots wait in the proxy, and one source address for all players. |
| Further ports for `wss` | Not built. Tokens name one port per worker. |
| The same port, with TLS if the first byte starts a handshake | Chosen. One stream type wraps both, so Beast is compiled once. |

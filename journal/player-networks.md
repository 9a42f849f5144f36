# Addresses, the client's socket and slow clients

## Replies from the wrong address

With a wildcard bind, the kernel takes a reply's source from the route. If the advertised address is a secondary one, the client
and its NAT drop every reply.

| Option | Verdict |
| --- | --- |
| Send from the advertised address | Fails behind a cloud's one-to-one NAT, where that address is not local. |
| Remember the local address per remote address, inside the socket layer | No interface changes, but one forged datagram to another local address would redirect a player's replies. |
| Pass the local address up with each datagram, and store it with the validated address | Chosen. `DatagramSink::select_source` is one call per send site. A socket with a specific address pays nothing. |

## Two IP families

A worker has a second, optional client address. Match records have it as an optional JSON field, and worker records, which are
binary, went to version 2. A token has the second addresses at its end, and only if there are any, so a client of the
previous release still reads the token of a single-family cluster and gets `protocol_mismatch`.

Sending each client only the addresses of its family would have kept the lists short. It fails a phone that moves from a
Wi-Fi with IPv4 to a carrier with IPv6. So the client gets both, and the list's limit went from 8 replicas to 6, to fit the first
shard on a 768-byte path. A match has 3.

Hello goes to both families at once. RFC 8305 staggers them to spare the server a TCP connection; a Hello costs it one stateless reply.

During a session, the client changes the family only while the current one leaves its requests unanswered. Following the
newest datagram instead can oscillate: each change makes the server challenge the other address, and the snapshots in flight on the old one change it back.

## NAT64

Carriers mostly use a prefix of their own, which only the resolver knows (RFC 7050), and `getaddrinfo` blocks.

| Option | Verdict |
| --- | --- |
| Only the well-known prefix | Misses those carriers. It is tried until the lookup returns. |
| A blocking lookup in `connect` | Does nothing for a change of network during a match, and could freeze a frame for the resolver's timeout. |
| A detached thread | Crashes an application that unloads the library. |
| A thread that the destructor joins | Chosen. It starts only if IPv4 has no route and IPv6 has one. |

The test runs tayga in a network namespace, with the resolver's answer in a hosts file. No real carrier, iOS or Android device was tried.

## The socket

Asio opened its sockets without close-on-exec, so a crash reporter or a launcher inherited them. It also held further descriptors for its
reactor. The client needs only a handful of system calls, so it now makes them itself, and has one dependency less.

Errors that mean a dead socket reopen it within the same send. After `EBADF` or `ENOTSOCK` the descriptor is abandoned and not closed, because its number
may belong to the application by now. A list of errors cannot be complete, and a socket can die without one, so 3 s without
a datagram also reopens it. Reopening after any failed send was rejected: a firewall's `EPERM` would change the port 60 times a second.

## Slow clients

After a gap of over 100 ms, the input schedule restarted, so that a hitch caused no burst. At 8 frames/s every frame is such a gap.

Always making up 250 ms is simplest, but then the player dashes after each hitch: 47 inputs in the half second after a freeze,
where a test allows 45. So a gap is made up only if another ended less than a second before it.

Applied inputs per second and player, simulated
(`scenario sim scenarios/first_match.toml --set match.player_count=8 --set players.frame_rate=N`, joins included):

| Frames/s | 10 | 8 | 5 | 4 | 3 | 2 | 1 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before | 57 | 8 | 5 | 4 | 3 | 2 | 1 |
| After | 59 | 59 | 59 | 58 | 45 | 29 | 13 |

Such a client also reports less often, which the server takes for a bad link: it gets 50 snapshots per second at 4 frames/s, and 17 at 2.
That is still several per frame.

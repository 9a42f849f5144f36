# A destroyed `UdpClient` kept its seat after one burst of loss

**Cause.** The destructor sent its five closing messages at once, so that it would not block.

| Option | Outcome |
| --- | --- |
| A detached thread sends the later rounds. | Rejected, not built. An engine can unload the library or exit while the thread sleeps. |
| The server confirms the close, and the destructor waits for that. | Rejected, not built. It blocks for a round trip, which is often longer, and changes the protocol. |
| The destructor sleeps 20 ms between the rounds. | Built (4f439c6f) and removed. 80 ms outlast the longest outage of the link model. But they block a game's thread for five frames, and a process that destroyed 128 clients took 10 s, with 52 seats still taken after 5 s. |
| The kernel sends them later (`SO_TXTIME`), or the server takes an ICMP error for a close. | Rejected, not built. The first needs a queueing discipline that devices lack. The second is unauthenticated, and would also free the seat of a client that has crashed. |
| A thread sends the later rounds, and a static list of futures joins it. | Chosen. The destructor seals all rounds, sends the first, and hands the sockets over, so the thread runs no code of the game. The list's destructor runs at `exit` and at `dlclose`, which answers the objection to a detached thread. It waits at most 160 ms, once for all clients. |

`_exit` or a kill within those 160 ms sends only the rounds that were due. If no thread can start, all rounds leave at once, as before.

**Test.** `UdpClientTest.ReleasesItsSeatIfItIsDestroyedDuringAnOutage`.

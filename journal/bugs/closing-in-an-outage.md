# A destroyed `UdpClient` kept its seat after one burst of loss

**Cause.** The destructor sent its five closing messages at once, so that it would not block.

| Option | Outcome |
| --- | --- |
| A detached thread sends the later rounds. | Rejected, not built. An engine can unload the library or exit while the thread sleeps. |
| The server confirms the close, and the destructor waits for that. | Rejected, not built. It blocks for a round trip, which is often longer, and changes the protocol. |
| The destructor sleeps 20 ms between the rounds. | Built (4f439c6f) and removed. 80 ms outlast the longest outage of the link model. But they block a game's thread for five frames, and a process that destroyed 128 clients took 10 s, with 52 seats still taken after 5 s. |

The bug is open: `UdpClientKnownIssueTest`. A game that keeps sending for 200 ms after `disconnect` does not have it.

# A destroyed `UdpClient` kept its seat after one burst of loss

**Cause.** The destructor sent its five closing messages at once, so that it would not block.

| Option | Outcome |
| --- | --- |
| A detached thread sends the later rounds. | Rejected, not built. An engine can unload the library or exit while the thread sleeps. |
| The server confirms the close, and the destructor waits for that. | Rejected, not built. It blocks for a round trip, which is often longer, and changes the protocol. |
| The destructor sleeps 20 ms between the rounds. | **Chosen.** 80 ms outlast the longest outage of the link model. |

The destructor does not block if the server has ended the session, or if the game has already sent the rounds after `disconnect`.

**Test.** `UdpClientTest.ReleasesItsSeatIfItIsDestroyedDuringAnOutage`.

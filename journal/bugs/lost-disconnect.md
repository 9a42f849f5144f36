# `disconnect` left the seat taken after a change of the client's address

**Found by** an independent, model-run test of the client. The second case was found by reading the code.

**Symptom.** The client's port changed during its join, and the player called `disconnect`. The game kept the player, and
the next one got `match_full`. The same happened, also after the join, if the client's IP family had just failed.

**Cause.** A cancellation is a Connect, and carried the cookie of the old address. The server answered with a challenge,
which a client that has disconnected does not read. Cancellations and closing messages also went to only one address of
each replica, and no reply shows that they are lost.

**Fix.** A server accepts an authentic cancellation without a cookie. Its source may be spoofed, so it gets no reply and
has a rate limit of its own. The client sends both kinds of message through both IP families. Answering the challenge
instead would not help a `UdpClient` that is being destroyed.

**Tests.** `ConnectionTest.CancellationFromANewPortFreesTheSeat`, `CancellationFreesTheSeatThroughTheOtherFamily`,
`DisconnectFreesTheSeatThroughTheOtherFamily`, and `JoinRefusalTest.CancellationsWithoutACookieGetNoReplyAndDelayNoJoin`.

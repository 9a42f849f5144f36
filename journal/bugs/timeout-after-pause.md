# A pause between `receive` and `send` timed out a client

**Found by** an independent, model-run test of the clients, on real processes.

**Symptom.** A game that loaded its level for 11 s in `handle_view` got `kTimedOut`, although its server had been sending.

**Cause.** `UdpClient::send` ran the timers with a new time, while the datagrams of the pause were unread, or had been
stamped with the time before it.

**Fix.** `receive` reads the clock again after a callback of over 1 s, and `send` skips one call if the last `receive` is
that old.

**Cost.** One more reading of the clock per datagram. A program that spends over 1 s between the two in every frame
sends in every second frame.

**Test.** `UdpClientTest.RunsNoTimerAfterAPauseUntilItHasReceived`. It covers `send`; the callback has no test, because
showing it takes 10 s of real time.

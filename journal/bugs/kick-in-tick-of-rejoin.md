# A replaced client was told that it had been kicked

**Found by** an independent, model-run test of the clients.

**How it showed.** A second client of a player connected, and the game kicked the seat in `handle_reconnect`. The first client
ended with `kKicked`, but without the events of the kick's tick.

**Cause.** The reason came from the free seat, although its last holder was the second client.

**Fix.** Only the seat's last holder gets the seat's reason. An earlier one gets `kReplaced`. The other reader of that reason,
`find_end_reason`, already compares the session's identity.

**Test.** `SeatTest.KickInTheTickOfARejoinGoesOnlyToTheNewClient`.

# One of two players forced a handover every 2 s

**Found by** an independent, model-run test of the guards.

**How it showed.** A player reported a stall to the standbys, and sent them Connects with a second token. The match had 8 or 9 handovers in 20 s.

**Cause.** The player's session and waiting join counted as two probing clients, but as one client in the total.

**Fix.** Each player counts once.

**Cost.** None.

**Test.** `FailoverTest.PlayerWithASessionAndAWaitingJoinCountsAsOneProbingClient`.

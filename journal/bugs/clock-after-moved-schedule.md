# After a pause of the match, nothing was interpolated for 100 views

**Found by** an independent, model-run test of the clients, on real processes.

**Symptom.** After a stall of 4 s, every frame showed the newest view for another 5 s at 20 ticks/s.

**Cause.** The primary had moved its schedule, and the client's clock kept the earliest of its last 120 arrivals.

**Fix.** The clock discards its samples once views have been over 1.5 s late, by a constant time, for 500 ms. A backlog
does not qualify, because its delay shrinks.

**Cost.** None. Those 500 ms remain, because the protocol does not announce the move.

**Tests.** `ServerClockTest.*`.

# Spectators took the capacity of a new match's players

**Found by** an independent, model-run test of the clients. 64 spectators joined a new match with costly snapshots before
its 64 players. All spectators were admitted, and 20 or 21 players got `kOverloaded`. 0.3.0 has the bug too.

**Cause.** The admitted demand of a new match was the larger of its sessions and its player seats. The sessions include
spectators, so each spectator cancelled the reservation of one empty player seat.

**Fix.** That demand is the player seats plus the spectators' sessions. The reserve for takeovers and the estimate of
the traffic use the same count.

**Test.** `EmptySeatsTest.SpectatorsDoNotTakeTheCapacityOfEmptyPlayerSeats`.

# Live objects were reported as despawned after a join

**Found by** an independent, model-run test of the game interface, in 15 to 27% of the joins at 200 ms and 10% loss.

**Cause.** A delta lists the live objects that the client saw only after its baseline, so that the client can tell an
exit from a despawn. The encoder forgets such departures once no later baseline can precede them. Before the first
acknowledgement a request names no acknowledged tick, and the encoder took that for "no older baseline will follow". The
first acknowledgement then named the full snapshot, whose departures were gone.

**Fix.** Without an acknowledged tick, the encoder keeps departures for the whole history. That costs some memory for
one round trip after a join.

**Test.** `CodecTest.ObjectThatLeavesBeforeTheFirstAcknowledgementIsNotDespawned`.

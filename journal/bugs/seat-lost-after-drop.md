# A failover freed the seat of a dropped client

**Found by** an independent, model-run test of the clients, on real processes.

**Symptom.** A client got `kTooFarBehind`, and the primary failed before the player returned. The game saw a quit.

**Cause.** The closing flag both confirms a reason and announces a quit. The client sent it to all replicas, but only
the primary had ended the session.

**Fix.** For a reason that keeps the seat, the client confirms only to the replicas that have sent a reason. A new
primary also reconnects a seat only after the client has sent it a message, and no longer for an earlier keep-alive.

**Failed attempt.** Confirming only to the first such replica made the others wait 10 s at the end of a match.

**Cost.** None. The client library must be rebuilt to get the fix.

**Test.** `SessionEndTest.DroppedClientKeepsItsSeatThroughAFailover`.

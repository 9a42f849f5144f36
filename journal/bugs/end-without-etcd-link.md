# A match never ended if only its primary had lost etcd

An independent, model-run test with a history checker found this.

**How it showed.** The game finished, but for as long as the fault lasted the API returned 503, and the clients got neither
views nor `match_ended`.

**Cause.** Only the primary proposed the end, and its heartbeats kept the standbys from taking over.

**Fix.** A standby that knows the last frame to be saved proposes the end itself: the first after 1 s, and the second after
2 s. That is safe, because every later primary has that frame.

On real processes the result could be read only 16 s after the last tick. The likely reason is that the standbys leave the
listing of the copies to the primary while it still tries.

**Cost.** Up to two more writes per match while etcd takes over a second to record an end.

**Test.** `StoreTroubleTest.StandbyRecordsTheEndIfOnlyThePrimaryHasLostTheStore`.

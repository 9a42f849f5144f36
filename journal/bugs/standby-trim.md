# Standbys of a match with many events did not trim their logs

**Found by** an independent, model-run test of the storage.

**Symptom.** With 16 KiB of events in each tick, the standbys' journals grew to almost three times the quota.

**Cause.** The checkpoint needed the copied history to reach the tail and the simulation to reach the log's end in the
same poll. A standby's batch moves the tail. Accepting an earlier tail was the first fix, and was not enough: with
frames of several datagrams, a standby can stay a few frames behind for seconds.

**Fix.** Once the history is copied, the trimmer starts the standby's batch, and for 500 ms accepts that history.

**Cost.** A checkpoint holds up to about 0.5 s more of events.

**Test.** `StandbyTrimTest`.

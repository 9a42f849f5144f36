# A power loss of the cluster lost acknowledged inputs

**Found by** an independent, model-run check of the promises.

**How it showed.** After all machines had lost power, the match's log ended before the tick of inputs that clients had seen acknowledged.

**Cause.** One number had two jobs. It ended the resending and drove the reconciliation, which must not wait for a disk, and it was
the acknowledgement that the game saw.

**Fix.** Each message of a primary states how many of its ticks are unsaved. The client remembers the applied input of each tick, and
acknowledges it to the game once that tick is saved. The server needs no state for each client. Resending, prediction and probing
still follow the replicated tick, and so do the bots and the checker, which therefore check as many inputs as before.

Frames without events waited up to 500 ms for their fsync. A worker whose matches have had clients now commits 50 ms after its last commit.

**Rejected.** A byte of its own for the count changed the snapshot sizes enough to fail a test of a thin link. The count now shares the term's
byte. An urgent fsync for each frame with inputs was not built: it would keep a worker with two matches at its limit of commits, which delays events.

**Cost.** An acknowledgement is up to 50 ms, an fsync and two ticks later, and stops while fewer than two disks work. A worker with fewer
than 20 commits per second now has 20. A message has one more byte from term 16 on, and while seven or more ticks are unsaved. The last inputs of a
session that is kicked or replaced can be applied without an acknowledgement.

An independent, model-run review measured a hung disk on three machines with one standby. Acknowledgements stopped for 1.1 s in a match with events, and for 5.4 to 5.9 s in one without,
which moves only once that disk counts as hung. It also found that a client which a standby had closed with `match_ended` never acknowledged its last replicated inputs. That reason now acknowledges them.

**Tests.** `EndThatAStandbyReportsAcknowledgesTheReplicatedInputs`, `AcknowledgedInputOutlivesAPowerLossOfTheCluster`, `InputsOfAMatchWithoutEventsAreAcknowledgedSoonButOnlyFromTwoDisks`.

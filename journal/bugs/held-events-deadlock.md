# A client that held events for their view lost the last ones

**Found by** an independent, model-run test of the clients, on real processes.

**Symptom.** With `kAfterView` or `kAfterRender`, a client that missed the last snapshot of a match with 600 kB of final
events ended with `kTooFarBehind`, although it polled in every frame.

**Cause.** `poll_event` waited for a view that would never come, so the queue filled and the client stopped
acknowledging. The server gives the reason, which would have released the events, only after all acknowledgements.

**Fix.** If the queue is full while the client is stalled, events are returned at once until the next snapshot.

**Rejected.** A flag on the messages of an ending session would be more exact, but clients of 0.3.0 reject unknown flags.

**Cost.** An outage that begins with a full queue also returns events before their view.

**Test.** `HeldEventTest.ClientWithoutTheLastViewPollsMoreEventsThanItsQueueHolds`.

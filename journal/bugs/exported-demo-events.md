# An exported demo had other events than its viewer

**Found by** an independent, model-run test of access control: `replay --demo` included a private event for the AI player that the viewer
replaced, and omitted the events of the tick of a kick.

**Cause.** `Replay::list_events` tested only the audience, which names a seat. The export stopped before the tick that frees the seat.

**Fix.** The list starts at the seat's first event, as a session does, except in the tick of a rejoin, whose earlier events were for the
same player. The export adds the events of the tick that frees the seat, unless a gap in the journals precedes it.

**Cost.** None.

**Test.** `DemoExportTest.DemoHasTheEventOfItsViewersLeaveAndNotThatOfThePreviousHolder`.

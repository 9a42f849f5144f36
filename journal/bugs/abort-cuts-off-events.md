# A standby reported an abort while the primary was still delivering saved events

**Found by** an independent, model-run test of the client. A game threw in the tick after a burst of 401 events. A client with
a cap of 400 kbit/s got `match_aborted` after 58 to 70 of them, in 16 of 24 matches, although the result had them all.

**Cause.** Each replica of an aborted match delivers the events that it knows to be saved, and a standby knows less than the
primary. Snapshots stop, so the client asks a standby, which has nothing left to send and gives the reason at once.

**Fix.** The client takes `match_aborted` from a standby or a referral only after 1 s without a link status from the primary.
A primary that delivers events sends one in each message, and gives the reason itself afterwards. If the primary has crashed,
the client learns of the abort up to 1 s after its last message. It then gets only the events that the standby knows to be saved.

**Test.** `SessionEndTest.StandbyReportsNoAbortWhileThePrimaryDeliversSavedEvents`.

**Failed attempts.** Both would have covered clients of 0.3.0 too.

- The standby waited 500 ms after the client's last progress. One retransmission at 100 kbit/s took 720 ms.
- A wait of 2 s was long enough, but it delayed the reason and the last events after every crash of a primary, and failed
  `SeatTest.StandbyReportsAnAbortWithTheSavedEventsOnly`.

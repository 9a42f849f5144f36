# A player who was kicked at the join was told `kTokenAlreadyUsed`

**Found by** four independent, model-run tests, on real processes.

**Symptom.** The game called `kick` in `handle_join`. The client got `kTokenAlreadyUsed` and no event, so a client that
followed the manual fetched another token and repeated that for ever.

**Cause.** No session was created for a seat that was free again at the end of its tick. A repeated Connect was also
matched only against seated sessions, so any session that ended before its admission arrived looked like a second use.

**Fix.** Every replica creates such a session and ends it. A Connect finds ended sessions too. They admit their client,
and then send its events and the reason.

**Cost.** None.

**Tests.** `KickInJoinTest.ClientGetsTheEventsOfItsJoinAndThenTheReason` and
`SessionEndTest.SessionThatEndsBeforeItsAdmissionArrivesGetsItsReason`.

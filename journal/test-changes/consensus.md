# Changed tests of `tests/replication`

Model-written. `ReplicaCluster` has voters in place of a store. Each fault of the store became a fault of the requests to
voters: down (`can_vote`), unreachable from one machine (`can_reach_voters`), slow (`vote_delay`) and late
(`late_vote_probability`). Tests with only that change are not listed; "Store" in their names became "Quorum".

| Test | Change | Reason and replacement |
| --- | --- | --- |
| `MemoryStoreTest.*`, `ConfigChannelTest.*` | Deleted | They tested compare-and-swap requests. `ConsensusTest.*` tests the ballots. |
| `MatchConfigTest.*` | Replaced | The record is binary and has no archive fields. See `MatchRecordTest.*`. |
| `KeyIsReadBeforeTheTimeoutEnds` | Deleted | The quorum read runs in parallel with the query to the other standby. |
| `GetsOnlyTheCommittedRecordFromAReplicaThatHasFinishedWithoutOne` | Deleted | No replica finishes without a record. |
| `InvariantsHoldWhileTheRecordIsDeletedAgainAndAgain` | Deleted | No replica reads the store. `OutcomeRecoveryAtAnyTimeAgreesWithTheVoters` is new. |
| All `RandomizedReplicationTest` | Ported | Same seeds and limits. A quarter of the faults hit a witness, so the drawn faults differ. |
| `MatchRecoversOrFinishesAndLeaksNoReplicaUnderAnyFaults` | Ported | After a lost quorum it requires outcome recovery, and then allows spares 60 s more. |
| `KeyListsSeededStandbysOnOtherMachines` | Ported | Now `FirstRecordLists...`; it expects two witnesses and no ballot. |
| `CreatorRecognisesItsOwnWriteAfterALostResponse` | Ported | The host retries a registration. Now `CreatorWaitsForALateResponseToItsRegistration`. |
| `ReplicasOfACreatorThatDiedDiscardThemselves` | Split | At 30 ms the match now continues: `StandbysContinueAMatchWhoseCreatorDiedDuringTheRegistration`. |
| `FullWorkersRefuseTheMatchAndItsFirstStandbyIsRemoved` | Ported | Expects no registration. |
| `IsolatedPrimaryDiscardsItselfOnceItReachesOnlyTheStore` | Ported | It reaches only a witness. |
| `StandbyThatWasIsolatedDuringAStoreOutageDoesNotAbortAHealthyMatch` | Ported | The standby reaches the witnesses, as it reached the store. |
| `TakeoverCostsOneReadAndOneWrite` | Ported | Now `TakeoverCostsOneBallot`. |
| `ReplicasThatWerePausedTogetherReportNoFailure` | Ported | Expects no ballot after the pause. |
| `StandbyThatAPendingProposalRemovesReleasesNothingByItself` | Ported | Lost `Accepted` replies keep the proposal pending. |
| `LostNoticesCauseNoTakeover` | Ported | No voter message may tell the successor. |
| `ReleasesNothingForAnEndedRecordThatDoesNotListIt` | Ported | The ended record has the next revision. |
| `TakeoverDoesNotListASpareBesideAStandbyThatReturns` | Ported | Five machines, not four: with three voters, two failures leave no quorum. |
| `MatchEndsOnlyOnceItsLastFrameIsSaved` | Ported | Publication takes one more fsync (400 ms here), which the test asserts. |
| `TickCostsOneMessageEachWayPerStandbyAndNoTimeout`, `TickAllocatesNothingOnAnyReplica` | Ported | They include the queries of witnesses. |
| `LoadThatKillsItsProcessWithoutANoticeCostsThreeNodes` | Changed | Silence no longer aborts. The abort follows the restart of the three nodes. |
| `LostNoticesCauseNoTakeover` | Changed layout | Two standbys, because an only standby needs no notice (P9). `OnlyStandbyLeadsAfterTheAcceptRequestAlone` is new. |
| `SlowMachineKnownIssueTest.LargeFramesCrossALongAndLossyPath` (simulation) | Now passing | In `LossyPathTest`, with the first three seeds, of which all failed in 0.4.0. |
| `EventPageTest.PageIsShortAndNotTheLastIfItsPartsTakeTooLong` (node) | **Changed trigger** | At 500 kbit/s the whole page now arrives in time, so the link has 300 kbit/s. The assertions are the same. |

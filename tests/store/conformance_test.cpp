// The behaviour that the simulator's store, a SQLite file and PostgreSQL have in common.
#include "store/conformance_fixture.h"

namespace tickwire::test {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::SizeIs;

TEST_P(StoreConformanceTest, IncrementalListHasOnlyTheNodesThatChanged) {
  using enum RegistrationState;
  const Bytes record{std::byte{0}, std::byte{255}};
  for (const char* const node : {"changed", "stopped", "unchanged"}) {
    call(StoreHeartbeat{node, 1, {}, 1h});
  }
  call(StoreHeartbeat{"returned", 1, {}, 0s});
  advance_time(2100ms);
  const StoredNodes all = call(StoreListNodes());
  ASSERT_THAT(all.nodes, ElementsAre(has_state("changed", kLive), has_state("returned", kExpired),
                                     has_state("stopped", kLive), has_state("unchanged", kLive)));
  EXPECT_GE(all.nodes[0].age, 2100ms);
  EXPECT_THAT(call(StoreListNodes{all.next_cursor}).nodes, IsEmpty());

  call(StoreHeartbeat{"changed", 1, record, 1h});
  call(StoreHeartbeat{"returned", 1, {}, 1h});
  call(StoreHeartbeat{"unchanged", 1, {}, 1h});
  call(StoreDeregisterNode{"stopped", 1});
  const StoredNodes changes = call(StoreListNodes{all.next_cursor});
  ASSERT_THAT(changes.nodes, ElementsAre(has_state("changed", kLive), has_state("returned", kLive),
                                         has_state("stopped", kDeregistered)));
  EXPECT_EQ(changes.nodes[0].record, record);

  call(StoreHeartbeat{"unchanged", 1, {}, 0s});
  EXPECT_THAT(call(StoreListNodes{all.next_cursor}).nodes.back(), has_state("unchanged", kExpired));
}

TEST_P(StoreConformanceTest, DeregistrationAppliesOnlyToItsRun) {
  call(StoreHeartbeat{"node", ~std::uint64_t{0}, {}, 1h});
  call(StoreDeregisterNode{"node", 1});
  EXPECT_EQ(call(StoreListNodes()).nodes.at(0).state, RegistrationState::kLive);
  call(StoreDeregisterNode{"node", ~std::uint64_t{0}});
  call(StoreHeartbeat{"node", ~std::uint64_t{0}, {}, 1h});
  EXPECT_EQ(call(StoreListNodes()).nodes.at(0).state, RegistrationState::kDeregistered);
  call(StoreHeartbeat{"node", 2, {}, 1h});
  EXPECT_EQ(call(StoreListNodes()).nodes.at(0).state, RegistrationState::kLive);
}

TEST_P(StoreConformanceTest, HeartbeatFromBeforeADeregistrationDoesNotUndoIt) {
  const WallTime time = call(StoreHeartbeat{"node", 1, {}, 1h}).heartbeat_time;
  call(StoreDeregisterNode{"node", 1});
  call(StoreHeartbeat{"node", 1, {}, 1h, {"node", 1, time}});
  EXPECT_EQ(call(StoreListNodes()).nodes.at(0).state, RegistrationState::kDeregistered);
  call(StoreHeartbeat{"node", 1, {}, 1h, {"node", 1, time + 1h}});
  EXPECT_EQ(call(StoreListNodes()).nodes.at(0).state, RegistrationState::kLive);
}

TEST_P(StoreConformanceTest, FirstRegistrationOwnsTheId) {
  const MatchConfig first = make_record(MatchPhase::kRunning, ~Incarnation{0});
  EXPECT_FALSE(call(StoreGetMatch{"m"}).match);
  EXPECT_EQ(call(StoreRegisterMatch{"m", 1, first}).record, first);
  EXPECT_EQ(call(StoreRegisterMatch{"m", 1, first}).record, first);
  EXPECT_EQ(call(StoreRegisterMatch{"m", 1, running}).record, first);
  EXPECT_FALSE(call(StoreGetMatch{"m", running.incarnation}).match);
}

TEST_P(StoreConformanceTest, HigherRevisionWinsAndAnOutcomeNeverChanges) {
  MatchConfig later = running;
  later.term = 2;
  EXPECT_FALSE(report_match({"m", 5, later}).has_final_record);
  report_match({"m", 4, running});
  EXPECT_EQ(get_match().record, later);

  EXPECT_TRUE(report_match({"m", 5, aborted}).has_final_record);
  EXPECT_TRUE(report_match({"m", 9, later, MatchActivity::kLive}).has_final_record);
  report_match({"m", 10, ended});
  EXPECT_EQ(get_match().record, aborted);
}

TEST_P(StoreConformanceTest, ReceiptsHaveTheOrderOfTheReports) {
  const auto receipts = call(StoreReportMatches{{{"b", 2, ended}, {"a", 1, running}}});
  EXPECT_THAT(receipts, ElementsAre(Field(&MatchReceipt::has_final_record, true),
                                    Field(&MatchReceipt::has_final_record, false)));
}

TEST_P(StoreConformanceTest, FirstReportOfABatchOwnsTheId) {
  call(StoreReportMatches{{{"m", 2, ended}, {"m", 2, make_record(MatchPhase::kEnded, 1)}}});
  EXPECT_EQ(get_match().record, ended);
}

TEST_P(StoreConformanceTest, ResultIsStoredOnceAndReadInPages) {
  EXPECT_EQ(upload_copy(ended, make_final_copy(1, 21)), 21);
  EXPECT_EQ(upload_copy(ended, make_final_copy(2, 21)), 0);
  EXPECT_EQ(get_result(), (StoredResult{.has_copy = true,
                                        .is_over = true,
                                        .result = make_final_copy(1, 21).result,
                                        .last_tick = 21,
                                        .saved_tick = 21,
                                        .event_count = 21,
                                        .saved_event_count = 21,
                                        .may_lack_events = false}));
  EXPECT_THAT(read_payloads(), SizeIs(21));
  EXPECT_THAT(read_payloads({"m", {}, 4, 3}), ElementsAre("4@1", "5@1", "6@1"));
  EXPECT_THAT(read_payloads({"m", {}, 4, 3, 7}), ElementsAre("4@1", "5@1"));
  EXPECT_THAT(read_payloads({"m", {}, 4, 3, 1}), ElementsAre("4@1"));
  EXPECT_THAT(read_payloads({"m", {}, 22}), IsEmpty());
}

TEST_P(StoreConformanceTest, InterruptedUploadIsInvisibleAndResumes) {
  const MatchReport report{
      .match_id = "m", .revision = 2, .record = ended, .copies = {make_final_copy(1, 6)}};
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_THAT(call(StoreUploadCopy{report, 1, {make_page({1, 3})}}).next_events, ElementsAre(3));
  }
  EXPECT_THAT(call(StoreUploadCopy{report, 5, {make_page({5, 7})}}).next_events, ElementsAre(3));
  EXPECT_FALSE(get_result().has_copy);
  EXPECT_THAT(read_payloads(), IsEmpty());
  EXPECT_EQ(upload_copy(ended, make_final_copy(1, 6)), 4);
  EXPECT_THAT(read_payloads(), SizeIs(6));
}

TEST_P(StoreConformanceTest, LargestUploadIsReadBack) {
  const MatchReport report{
      .match_id = "m", .revision = 2, .record = ended, .copies = {make_final_copy(1, 2000)}};
  EXPECT_TRUE(call(StoreUploadCopy{report, 1, {make_page({1, 2001}, 1, 512)}}).is_complete);
  EXPECT_THAT(read_payloads({"m", {}, 1, 2000}),
              testing::AllOf(SizeIs(2000), testing::Each(SizeIs(512))));
}

TEST_P(StoreConformanceTest, DamagedCopiesCompleteEachOther) {
  const auto upload_run = [&](ReplicaId replica_id, SequenceInterval events) {
    ResultCopy copy = make_final_copy(replica_id, 9);
    copy.events = events;
    return upload_copy(ended, copy);
  };
  upload_run(1, {1, 3});
  upload_run(1, {5, 10});
  EXPECT_THAT(get_result().missing_events, ElementsAre(SequenceInterval{3, 5}));
  EXPECT_TRUE(get_result().may_lack_events);
  EXPECT_THAT(read_payloads(), SizeIs(2));
  EXPECT_THAT(read_payloads({"m", {}, 3}), IsEmpty());

  EXPECT_EQ(upload_run(2, {1, 8}), 4);
  EXPECT_FALSE(get_result().may_lack_events);
  EXPECT_THAT(read_payloads(), SizeIs(9));
}

TEST_P(StoreConformanceTest, LaterTermReplacesTheUnsavedEventsOfADeposedPrimary) {
  upload_copy(aborted, make_copy(1, 1, 3, 1));
  const std::uint64_t revision = get_match().result_revision;
  EXPECT_THAT(get_result().missing_nodes, ElementsAre("node-2", "node-3"));
  upload_copy(aborted, make_copy(2, 2, 3, 1));
  upload_copy(aborted, {.replica_id = 3, .is_lost = true});
  EXPECT_THAT(read_payloads({"m", {}, 2}), ElementsAre("2@2", "3@2"));
  EXPECT_GT(get_match().result_revision, revision);
  EXPECT_THAT(get_result().missing_nodes, IsEmpty());
  EXPECT_THAT(get_result().lost_nodes, ElementsAre("node-3"));
  EXPECT_EQ(get_code(StoreAcknowledge{"m", {}, revision}), StatusCode::kFailedPrecondition);
}

TEST_P(StoreConformanceTest, RevisionChangesWithTheSavedTickAndTheOutcome) {
  std::uint64_t revision = 0;
  const auto expect_new_revision = [&] {
    const std::uint64_t previous_revision = std::exchange(revision, get_match().result_revision);
    EXPECT_GT(revision, previous_revision);
  };
  upload_copy(make_record(), make_copy(1, 1, 3, 1));
  expect_new_revision();
  upload_copy(make_record(), make_copy(2, 1, 3, 3));
  expect_new_revision();
  report_match({"m", 3, aborted});
  expect_new_revision();
  ResultCopy longer_copy = make_copy(3, 1, 3, 3);
  longer_copy.position.tick = 5;
  upload_copy(aborted, longer_copy);
  expect_new_revision();
}

TEST_P(StoreConformanceTest, AcknowledgedResultNeverReturnsAndKeepsItsId) {
  upload_copy(ended, make_final_copy(1, 3));
  const std::uint64_t revision = get_match().result_revision;
  for (int attempt = 0; attempt < 2; ++attempt) {
    call(StoreAcknowledge{"m", {}, revision});
  }
  EXPECT_EQ(upload_copy(ended, make_final_copy(2, 3)), 0);
  EXPECT_FALSE(get_result().has_copy);
  EXPECT_THAT(read_payloads(), IsEmpty());
  EXPECT_TRUE(
      call(StoreRegisterMatch{"m", 1, make_record(MatchPhase::kRunning, 8)}).is_acknowledged);
}

TEST_P(StoreConformanceTest, AcknowledgementRequiresAResult) {
  EXPECT_FALSE(call(StoreAcknowledge{"m"}).match);
  report_match({"m", 1, running});
  EXPECT_EQ(get_code(StoreAcknowledge{"m"}), StatusCode::kFailedPrecondition);
  report_match({"m", 2, ended});
  EXPECT_EQ(get_code(StoreAcknowledge{"m"}), StatusCode::kUnavailable);
  EXPECT_EQ(get_code(StoreAcknowledge{"m", {}, 0}), StatusCode::kOk);
}

TEST_P(StoreConformanceTest, UnresolvedMatchIsOfferedAgainOnlyWithNewEvents) {
  upload_copy(running, make_copy(2, 1, 3, 3));
  const std::uint64_t revision = get_match().result_revision;
  call(StoreAcknowledge{.match_id = "m", .is_unresolved = true});
  ResultCopy longer_log = make_copy(3, 1, 3, 3);
  longer_log.position.tick = 4;
  EXPECT_EQ(upload_copy(running, longer_log), 0);
  EXPECT_TRUE(get_match().is_acknowledged);
  const std::uint64_t longer_revision = get_match().result_revision;
  EXPECT_GT(longer_revision, revision);

  upload_copy(aborted, make_copy(1, 1, 5, 5));
  EXPECT_FALSE(get_match().is_acknowledged);
  EXPECT_GT(get_match().result_revision, longer_revision);
  EXPECT_THAT(read_payloads(), SizeIs(5));
}

TEST_P(StoreConformanceTest, SavedLastFrameWithoutAFinalRecordKeepsItsPages) {
  const ResultCopy copy = make_final_copy(1, 5);
  upload_copy(running, copy);
  call(StoreAcknowledge{.match_id = "m", .is_unresolved = true});
  const MatchReceipt receipt =
      report_match({.match_id = "m", .revision = 2, .record = running, .copies = {copy}});
  EXPECT_FALSE(receipt.is_complete);
  EXPECT_FALSE(receipt.next_events.at(0));
  EXPECT_TRUE(report_match({.match_id = "m", .revision = 3, .record = ended}).is_complete);
}

TEST_P(StoreConformanceTest, EndOfAResumedMatchClearsItsAcknowledgementBeforeTheUpload) {
  report_match({"m", 1, running, MatchActivity::kUnresolved});
  call(StoreAcknowledge{.match_id = "m", .is_unresolved = true});
  EXPECT_FALSE(report_match({"m", 2, ended}).is_acknowledged);
}

TEST_P(StoreConformanceTest, NoMatchIsUnresolvedInRecoveryMode) {
  report_match({"m", 1, running, MatchActivity::kUnresolved});
  for (const bool is_recovering : {true, false}) {
    call(StoreSetRecoveryMode{is_recovering});
    EXPECT_EQ(get_match().is_unresolved, !is_recovering);
  }
}

TEST_P(StoreConformanceTest, ReadOfAnOutdatedRevisionBlocksAPlainAcknowledgement) {
  upload_copy(aborted, make_copy(2, 1, 3, 3));
  const std::uint64_t outdated_revision = get_match().result_revision;
  upload_copy(aborted, make_copy(3, 1, 5, 5));
  call(StoreRecordRead{"m", aborted.incarnation, outdated_revision, kHasUnreadResult});
  for (const unsigned part : {kHasUnreadResult, kHasUnreadEvents}) {
    EXPECT_EQ(get_code(StoreAcknowledge{"m"}), StatusCode::kFailedPrecondition);
    call(StoreRecordRead{"m", aborted.incarnation, get_match().result_revision, part});
  }
  EXPECT_EQ(get_code(StoreAcknowledge{"m"}), StatusCode::kOk);
}

TEST_P(StoreConformanceTest, UnprovenEventsOfADeposedPrimaryAreStoredButNotServed) {
  MatchConfig record = aborted;
  record.term = 2;
  upload_copy(record, make_copy(9, 1, 6, 0));
  EXPECT_THAT(read_payloads(), testing::IsEmpty());
  ResultCopy successor = make_copy(1, 2, 5, 5);
  successor.events.first = 4;
  successor.history_term = 1;
  upload_copy(record, successor);
  EXPECT_THAT(read_payloads(), testing::ElementsAre("1@1", "2@1", "3@1", "4@2", "5@2"));
}

TEST_P(StoreConformanceTest, AbandonedMatchWaitsForItsAcknowledgement) {
  MatchConfig record = ended;
  record.is_abandoned = true;
  EXPECT_EQ(upload_copy(record, make_final_copy(1, 3)), 3);
  EXPECT_FALSE(get_match().is_acknowledged);
}

TEST_P(StoreConformanceTest, AttemptThatNeverRanPassesItsIdToTheMatchThatHasRun) {
  MatchConfig attempt = make_record(MatchPhase::kRunning, 8);
  call(StoreRegisterMatch{"m", 1, attempt});
  upload_copy(ended, make_final_copy(1, 3));
  EXPECT_EQ(get_match().record, attempt);

  attempt.phase = MatchPhase::kAborted;
  attempt.abort_cause = AbortCause::kQuorumLost;
  report_match({"m", 2, attempt});
  EXPECT_EQ(get_match().record, ended);
  EXPECT_THAT(read_payloads(), SizeIs(3));
  EXPECT_EQ(call(StoreListMatches()).matches.at(0).record, ended);
  EXPECT_EQ(call(StoreGetMatch{"m", 8}).match.value().record, attempt);
}

TEST_P(StoreConformanceTest, MatchThatWasAbortedByRecoveryKeepsItsIdOnlyIfItHasACopy) {
  MatchConfig recovered = make_record(MatchPhase::kAborted, 8);
  recovered.abort_cause = AbortCause::kQuorumLost;
  report_match({.match_id = "a", .revision = 2, .record = recovered});
  report_match(
      {.match_id = "b", .revision = 2, .record = recovered, .copies = {make_copy(1, 1, 0, 0)}});
  for (const char* const match_id : {"a", "b"}) {
    report_match({match_id, 2, ended});
  }
  EXPECT_EQ(call(StoreGetMatch{"a"}).match.value().record, ended);
  EXPECT_EQ(call(StoreGetMatch{"b"}).match.value().record, recovered);
}

TEST_P(StoreConformanceTest, BothResultsAreReadableAfterAnIdCollision) {
  upload_copy(ended, make_final_copy(1, 3));
  upload_copy(make_record(MatchPhase::kEnded, 8), make_final_copy(1, 5));
  EXPECT_THAT(read_payloads(), SizeIs(3));
  EXPECT_THAT(call(StoreListMatches()).matches, SizeIs(1));
  call(StoreAcknowledge{"m"});
  EXPECT_EQ(call(StorePrune()).match_count, 0);
  EXPECT_THAT(read_payloads({"m", 8}), SizeIs(5));
  call(StoreAcknowledge{"m", 8});
  EXPECT_EQ(call(StorePrune()).match_count, 2);
}

TEST_P(StoreConformanceTest, ListIsInBytewiseOrderAndTreatsIdsAsText) {
  for (const char* const match_id :
       {"a", "B", "a-2", "'; DROP TABLE tickwire_matches; --", "10", "9"}) {
    report_match({match_id, 1, running});
  }
  const StoredMatches page = call(StoreListMatches{"(", 3});
  EXPECT_THAT(page.matches, ElementsAre(has_id("10"), has_id("9"), has_id("B")));
  EXPECT_TRUE(page.has_more);
  EXPECT_FALSE(call(StoreListMatches{"B", 2}).has_more);
  EXPECT_THAT(call(StoreListMatches()).matches, SizeIs(6));
}

TEST_P(StoreConformanceTest, OnlyUnfinishedMatchesWithoutALiveReportAreStale) {
  for (const char* const match_id : {"finished", "live", "silent", "unresolved"}) {
    report_match({match_id, 1, running});
  }
  advance_time(2s);
  report_match({"finished", 2, ended});
  report_match({"silent", 1, running});
  report_match({"unresolved", 1, running, MatchActivity::kUnresolved});
  report_match({"live", 1, running, MatchActivity::kLive});
  EXPECT_THAT(call(StoreListStaleMatches{2s}).matches,
              ElementsAre(has_id("silent"), has_id("unresolved")));
  EXPECT_TRUE(call(StoreListStaleMatches{2s, "", 1}).has_more);
  EXPECT_FALSE(call(StoreListStaleMatches{2s, "silent", 1}).has_more);
  EXPECT_TRUE(get_match("unresolved").is_unresolved);
  report_match({"unresolved", 1, running, MatchActivity::kLive});
  EXPECT_FALSE(get_match("unresolved").is_unresolved);
}

TEST_P(StoreConformanceTest, PruningDeletesOnlyAcknowledgedMatchesAndBlocksTheirReturn) {
  MatchConfig record = ended;
  record.end_time = read_wall_clock() - 2h;
  for (const char* const match_id : {"a", "b", "unacknowledged"}) {
    upload_copy(record, make_final_copy(1, 3), match_id);
  }
  call(StoreAcknowledge{"a"});
  call(StoreAcknowledge{"b"});
  EXPECT_EQ(call(StorePrune{1h}).match_count, 0);
  EXPECT_TRUE(call(StorePrune{0s, 1}).has_more);
  EXPECT_EQ(call(StorePrune{0s}).match_count, 1);

  EXPECT_THAT(call(StoreListMatches()).matches, ElementsAre(has_id("unacknowledged")));
  EXPECT_THAT(read_payloads({"unacknowledged"}), SizeIs(3));
  EXPECT_TRUE(report_match({"a", 2, record}).is_pruned);
  EXPECT_FALSE(report_match({"unacknowledged", 2, record}).is_pruned);
  const MatchLookup lookup = call(StoreGetMatch{"a"});
  EXPECT_FALSE(lookup.match);
  EXPECT_GT(lookup.prune_watermark, record.end_time);
  EXPECT_FALSE(lookup.is_recovering);
}

TEST_P(StoreConformanceTest, RecoveryModeRefusesNewIdsAndTracksTheNodes) {
  call(StoreRegisterMatch{"m", 1, running});
  for (const char* const node : {"early", "late"}) {
    call(StoreHeartbeat{node, 1, {}});
  }
  const WallTime recovery_time = call(StoreSetRecoveryMode{true}).recovery_time;
  EXPECT_EQ(get_code(StorePrune{24h}), StatusCode::kUnavailable);
  EXPECT_EQ(get_code(StoreRegisterMatch{"new", 1, running}), StatusCode::kUnavailable);
  EXPECT_EQ(get_code(StoreRegisterMatch{"m", 1, running}), StatusCode::kOk);
  EXPECT_TRUE(call(StoreGetMatch{"new"}).is_recovering);
  EXPECT_EQ(upload_copy(ended, make_final_copy(1, 3), "lost"), 3);

  call(StoreFinishReconciliation{"early"});
  call(StoreFinishReconciliation{"late", recovery_time});
  EXPECT_TRUE(call(StoreSetRecoveryMode{false, recovery_time}).is_recovering);
  const StoreState state = call(StoreSetRecoveryMode{false});
  EXPECT_THAT(state.reconciled_nodes, ElementsAre("late"));
  EXPECT_THAT(state.unreconciled_nodes, ElementsAre("early"));
  EXPECT_EQ(get_code(StoreRegisterMatch{"new", 1, running}), StatusCode::kOk);
}

TEST_P(StoreConformanceTest, InvalidRequestChangesNothing) {
  const MatchReport report{
      .match_id = "m", .revision = 2, .record = ended, .copies = {make_final_copy(1, 3000)}};
  MatchReport invalid_report = report;
  invalid_report.match_id = "z";
  invalid_report.copies[0].event_count = 1;
  for (const StoreRequest& request : std::vector<StoreRequest>{
           StoreReportMatches{{report, invalid_report}},
           StoreReportMatches{std::vector(kMaxReportsPerRequest + 1, report)},
           StoreRegisterMatch{"", 1, running}, StoreUploadCopy{{"m", 2, ended}, 1, {}},
           StoreUploadCopy{report, 1, {{2, make_page({1, 2}).events}}},
           StoreUploadCopy{report, 3000, {make_page({3000, 3002})}},
           StoreUploadCopy{report, 1, {make_page({1, 3001}, 1, 512)}}}) {
    EXPECT_EQ(get_code(request), StatusCode::kInvalidArgument);
  }
  EXPECT_THAT(call(StoreListMatches()).matches, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(All, StoreConformanceTest, testing::Values("Memory", "Sqlite", "Postgres"),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace tickwire::test

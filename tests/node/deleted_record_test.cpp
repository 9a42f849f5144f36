// A store that loses rows during a creation, a takeover or a handover.
#include "node/voting_fixture.h"

namespace tickwire::test {
namespace {

class DeletionTest : public VotingTest {
 protected:
  void expect_running_match() {
    cluster->run_for(5s);
    EXPECT_EQ(read_record().phase, MatchPhase::kRunning);
    EXPECT_EQ(count_events(NodeEventKind::kMatchStarted), 1);
    EXPECT_EQ(count_events(NodeEventKind::kArchiveError), 0);
  }
};

// The parameter is true if the store is emptied, and false if only the row of "m" is deleted.
class DeletedRecordTest : public DeletionTest, public testing::WithParamInterface<bool> {
 protected:
  void delete_rows() {
    if (GetParam()) {
      get_store_data().clear();
    } else {
      get_store_data().delete_match("m");
    }
  }
};

TEST_P(DeletedRecordTest, LateRegistrationDoesNotRevertTheRecord) {
  start_match(/*node_count=*/6);
  const StoreRegisterMatch registration{"m", 1, read_record()};
  get_node(match.primary).kill();
  cluster->run_for(1s);
  delete_rows();
  ASSERT_TRUE(get_store_data().execute(registration).is_ok());
  expect_running_match();
  EXPECT_GT(read_record().term, match.term);
}

TEST_P(DeletedRecordTest, RepeatedCreateRequestReturnsTheSameMatch) {
  start_cluster({.cluster = {.node_count = 6}});
  match = create_match("m");
  delete_rows();
  ControlResponse response{Status(StatusCode::kUnavailable, "not sent yet")};
  for (int count = 0; count < 3 && !response.status.is_ok(); ++count) {
    response =
        cluster->call_node(find_uninvolved_node(match), CreateMatchRequest{make_test_spec("m")});
  }
  ASSERT_TRUE(response.status.is_ok()) << response.status.get_message();
  EXPECT_EQ(std::get<MatchStatus>(response.body).summary.primary, match.primary);
  expect_running_match();
}

TEST_P(DeletedRecordTest, MatchSurvivesADeletionAtAnyMomentOfAHandover) {
  for (Duration delay = 0ms; delay <= 10ms; delay += 1ms) {
    SCOPED_TRACE(to_milliseconds(delay));
    events.clear();
    start_cluster({.cluster = {.node_count = 5}});
    match = create_match("m");
    cluster->run_for(1s);
    cluster->find_node(match.primary.worker.node).start_drain();
    ASSERT_TRUE(
        cluster->run_until([&] { return count_events(NodeEventKind::kHandoverStarted) > 0; }, 2s));
    cluster->run_for(delay);
    delete_rows();
    EXPECT_TRUE(cluster->run_until([&] { return count_events(NodeEventKind::kPrimaryChanged) > 0; },
                                   100ms));
    expect_running_match();
    EXPECT_EQ(read_record().term, match.term + 1);
  }
}

TEST_P(DeletedRecordTest, MatchSurvivesADeletionAtAnyMomentOfATakeover) {
  for (const int standby_count : {1, 2}) {
    for (Duration delay = 0ms; delay <= 12ms; delay += 1ms) {
      SCOPED_TRACE(fmt::format("{} standbys, {} ms", standby_count, to_milliseconds(delay)));
      events.clear();
      start_cluster({.cluster = {.node_count = 5}});
      MatchSpec spec = make_test_spec("m");
      spec.standby_count = standby_count;
      match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
      cluster->run_for(1s);
      SimulatedNode& primary = cluster->find_node(match.primary.worker.node);
      primary.set_conditions({.is_paused = true});
      ASSERT_TRUE(cluster->run_until(
          [&] { return count_events(NodeEventKind::kTakeoverStarted) > 0; }, 1s));
      cluster->run_for(delay);
      delete_rows();
      cluster->run_for(200ms);
      primary.set_conditions({});
      expect_running_match();
      call<AppliedTick>(SendCommandRequest{"m", "emit"});
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Rows, DeletedRecordTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "All" : "Record"; });

TEST_F(DeletionTest, CreatorWhoseRecordIsDeletedBeforeItsAnswerLeads) {
  start_cluster({.cluster = {.node_count = 6}});
  // An attempt without an answer commits first.
  cluster->get_store().set_observer([this, is_first = true](const StoreRequest& request) mutable {
    if (std::holds_alternative<StoreRegisterMatch>(request) && std::exchange(is_first, false)) {
      EXPECT_TRUE(get_store_data().execute(request).is_ok());
      get_store_data().delete_match("m");
    }
  });
  match = create_match("m");
  expect_running_match();
  EXPECT_EQ(read_record().primary, match.primary);
}

TEST_F(DeletionTest, MatchWithoutARowIsNotDeniedInRecoveryMode) {
  play_match();
  end_match();
  const std::vector<SimulatedNode*> holders = find_holders();
  for (SimulatedNode* holder : holders) {
    holder->kill();
  }
  get_store_data().delete_match("m");
  ASSERT_TRUE(get_store_data().execute(StoreSetRecoveryMode{true}).is_ok());
  const int node_index = find_uninvolved_node(match);
  for (const ControlRequest& request : {ControlRequest(GetResultRequest{"m"}),
                                        ControlRequest(CreateMatchRequest{make_test_spec("m")})}) {
    EXPECT_EQ(get_error(request, node_index).get_code(), StatusCode::kUnavailable);
  }
  holders.at(0)->restart();
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
  call<std::monostate>(AcknowledgeResultRequest{"m"}, node_index);
}

TEST_F(DeletionTest, MatchThatLosesItsRowAndItsNodesBeforeItsFirstTickFreesItsId) {
  start_cluster();
  cluster->submit_request(0, CreateMatchRequest{make_test_spec("m")},
                          [](const ControlResponse&) {});
  ASSERT_TRUE(cluster->run_until([&] { return has_record(); }, 1s));
  stop_cluster();
  get_store_data().delete_match("m");
  restart_cluster_after_power_loss();
  cluster->run_for(10s);
  EXPECT_EQ(get_error(GetResultRequest{"m"}).get_code(), StatusCode::kNotFound);
  EXPECT_EQ(create_match("m").phase, MatchPhase::kRunning);
}

TEST_F(DeletionTest, RestartedNodesDoNotGiveAwayTheIdOfAMatchWhoseRowIsGone) {
  play_match();
  get_store_data().clear();
  const int node_index = find_uninvolved_node(match);
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    SimulatedNode& node = cluster->get_node(index);
    if (node.get_worker_stats().primary_count + node.get_worker_stats().standby_count == 0) {
      node.kill();
      node.restart();
    }
  }
  MatchSpec spec = make_test_spec("m");
  spec.allows_fault_injection = true;
  EXPECT_EQ(call<MatchStatus>(CreateMatchRequest{spec}, node_index).summary.primary, match.primary);
  expect_running_match();
}

TEST_F(DeletionTest, CreationsResumeSecondsAfterTheStoreIsEmptied) {
  start_cluster({.cluster = {.node_count = 4, .threads_per_node = 2}});
  cluster->run_for(5s);
  get_store_data().clear();
  cluster->run_for(2s);
  create_match("m");
}

TEST_F(DeletionTest, PeriodicReportsRestoreEveryRow) {
  constexpr int kNodeCount = 3;
  constexpr int kMatchCount = 360;  // More per machine than one request holds.
  start_cluster({.cluster = {.node_count = kNodeCount, .threads_per_node = 8}});
  for (int index = 0; index < kMatchCount; ++index) {
    MatchSpec spec = make_test_spec(fmt::format("m{}", index));
    spec.tick_rate = 20;
    spec.player_capacity = 1;
    spec.standby_count = 1;
    cluster->submit_request(index % kNodeCount, CreateMatchRequest{spec},
                            [](const ControlResponse&) {});
    cluster->run_for(5ms);
  }
  const auto list_records = [&] {
    return get_store_data().execute(StoreListMatches{"", 2 * std::size_t{kMatchCount}})->matches;
  };
  cluster->run_for(1s);
  ASSERT_EQ(list_records().size(), kMatchCount);
  int request_count = 0;
  cluster->get_store().set_observer([&](const StoreRequest& request) {
    request_count += std::holds_alternative<StoreReportMatches>(request) ? 1 : 0;
  });
  cluster->run_for(3s);
  cluster->get_store().set_observer({});
  EXPECT_LE(request_count, 6 * kNodeCount);

  get_store_data().clear();
  cluster->run_for(4s);  // The period of the reports.
  EXPECT_EQ(list_records().size(), kMatchCount);
  EXPECT_EQ(count_events(NodeEventKind::kMatchAborted), 0);
}

}  // namespace
}  // namespace tickwire::test

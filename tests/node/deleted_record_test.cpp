// Deletions of keys that race with writes: of a creation, a restoration or a handover.
#include <fmt/format.h>

#include "node/archive_fixture.h"

namespace tickwire::test {
namespace {

using Kind = StoreRequest::Kind;
using testing::IsEmpty;

class DeletionTest : public ArchiveTest {
 protected:
  void delete_keys(bool deletes_all) {
    const StoreRequest list{.kind = Kind::kList, .range_end = "~"};
    for (const StoreEntry& entry : get_store_data().execute(list).entries) {
      if (deletes_all || entry.key == get_match_key("m")) {
        get_store_data().execute(make_delete_request(entry));
      }
    }
  }

  // Records the writes that would create the record of "m".
  void start_observed_cluster() {
    start_cluster({.cluster = {.node_count = 6}});
    cluster->get_store().set_observer([this](const StoreRequest& request) {
      if (request.kind == Kind::kCompareAndSwap && request.key == get_match_key("m") &&
          request.expected_revision == 0) {
        creating_writes.push_back(request);
      }
    });
  }

  void fail_over() {
    const MatchConfig config = read_record();
    cluster->find_node(config.primary.worker.node).kill();
    cluster->run_for(1s);
    ASSERT_GT(read_record().term, config.term);
  }

  void expect_running_match() {
    cluster->run_for(5s);
    EXPECT_EQ(read_record().phase, MatchPhase::kRunning);
    EXPECT_EQ(count_events(NodeEventKind::kMatchStarted), 1);
    EXPECT_EQ(count_events(NodeEventKind::kArchiveError), 0);
  }

  std::vector<StoreRequest> creating_writes;
};

// The parameter is true if every key is deleted, and false if only the record of "m" is.
class DeletedRecordTest : public DeletionTest, public testing::WithParamInterface<bool> {};

TEST_P(DeletedRecordTest, LateWriteOfTheCreationDoesNotCommit) {
  start_observed_cluster();
  create_match("m");
  fail_over();
  delete_keys(GetParam());
  EXPECT_THAT(get_store_data().execute(creating_writes.at(0)).entries, IsEmpty());
  expect_running_match();
}

TEST_P(DeletedRecordTest, RepeatedCreateRequestReturnsTheSameMatch) {
  start_observed_cluster();
  match = create_match("m");
  delete_keys(GetParam());
  ControlResponse response{Status(StatusCode::kUnavailable, "not sent yet")};
  for (int count = 0; count < 3 && !response.status.is_ok(); ++count) {
    response =
        cluster->call_node(find_uninvolved_node(match), CreateMatchRequest{make_test_spec("m")});
  }
  ASSERT_TRUE(response.status.is_ok()) << response.status.get_message();
  EXPECT_EQ(std::get<MatchStatus>(response.body).summary.primary, match.primary);
  expect_running_match();
}

// The deletion comes before the handover's write, between its commit and its answer, or later.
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
    delete_keys(GetParam());
    EXPECT_TRUE(cluster->run_until([&] { return count_events(NodeEventKind::kPrimaryChanged) > 0; },
                                   100ms));
    expect_running_match();
    EXPECT_EQ(read_record().term, match.term + 1);
  }
}

TEST_P(DeletedRecordTest, PausedPrimaryRestoresTheRecordOfSealedStandbys) {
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
      delete_keys(GetParam());
      cluster->run_for(200ms);
      primary.set_conditions({});
      expect_running_match();
      call<AppliedTick>(SendCommandRequest{"m", "emit"});
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Keys, DeletedRecordTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "All" : "Record"; });

TEST_F(DeletionTest, LateWriteOfARestorationDoesNotCommit) {
  start_observed_cluster();
  create_match("m");
  delete_keys(/*deletes_all=*/false);
  ASSERT_TRUE(cluster->run_until([&] { return has_record(); }, 4s));
  fail_over();
  delete_keys(/*deletes_all=*/false);
  for (const StoreRequest& write : creating_writes) {
    EXPECT_THAT(get_store_data().execute(write).entries, IsEmpty());
  }
  expect_running_match();
}

TEST_F(DeletionTest, CreatorWhoseRecordIsDeletedBeforeItsAnswerLeads) {
  start_cluster({.cluster = {.node_count = 6}});
  // An attempt without an answer commits first.
  cluster->get_store().set_observer([this, is_first = true](const StoreRequest& request) mutable {
    if (request.is_write() && request.key == get_match_key("m") && std::exchange(is_first, false)) {
      get_store_data().execute(request);
      delete_keys(/*deletes_all=*/false);
    }
  });
  match = create_match("m");
  expect_running_match();
  EXPECT_EQ(read_record().primary, match.primary);
}

TEST_F(DeletionTest, MatchWithoutARecordIsNotDeniedUntilItsResultIsAcknowledged) {
  play_match();
  end_match();
  const std::vector<SimulatedNode*> holders = find_holders();
  for (SimulatedNode* holder : holders) {
    holder->kill();
  }
  delete_keys(/*deletes_all=*/false);
  const int node_index = find_uninvolved_node(match);
  for (const ControlRequest& request : {ControlRequest(GetResultRequest{"m"}),
                                        ControlRequest(CreateMatchRequest{make_test_spec("m")})}) {
    EXPECT_THAT(get_error(request, node_index), is_error(StatusCode::kUnavailable, "claims/m"));
  }
  holders.at(0)->restart();
  EXPECT_EQ(expect_complete_archive().phase, MatchPhase::kEnded);
  call<std::monostate>(AcknowledgeResultRequest{"m"}, node_index);
  EXPECT_THAT(get_store_data().execute({.key = get_claim_key("m")}).entries, IsEmpty());
}

TEST_F(DeletionTest, MatchThatLosesItsNodesBeforeItsFirstTickIsAborted) {
  start_cluster();
  cluster->submit_request(0, CreateMatchRequest{make_test_spec("m")},
                          [](const ControlResponse&) {});
  ASSERT_TRUE(cluster->run_until([&] { return has_record(); }, 1s));
  stop_cluster();
  delete_keys(/*deletes_all=*/false);
  restart_cluster_after_power_loss();
  cluster->run_for(10s);
  EXPECT_EQ(call<MatchResult>(GetResultRequest{"m"}).phase, MatchPhase::kAborted);
  EXPECT_EQ(create_match("m").phase, MatchPhase::kAborted);
}

TEST_F(DeletionTest, RestartedNodesDoNotGiveAwayTheIdOfAMatchWhoseKeysAreGone) {
  play_match();
  delete_keys(/*deletes_all=*/true);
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

TEST_F(DeletionTest, CreationWhoseKeysAreDeletedBeforeItsAnswerIsNeverDenied) {
  start_cluster();
  // The repeat finds the record of an attempt whose primary is gone.
  match = create_match("m");
  cluster->find_node(match.primary.worker.node).kill();
  for (const ReplicaEndpoint& standby : match.standbys) {
    cluster->find_node(standby.worker.node).wipe_disk();
  }
  cluster->get_queue().post(cluster->get_time() + 100ms,
                            [&] { delete_keys(/*deletes_all=*/true); });
  EXPECT_EQ(
      get_error(CreateMatchRequest{make_test_spec("m")}, find_uninvolved_node(match)).get_code(),
      StatusCode::kUnavailable);
}

TEST_F(DeletionTest, CreationsResumeSecondsAfterTheStoreIsEmptied) {
  start_cluster({.cluster = {.node_count = 4, .threads_per_node = 2}});
  cluster->run_for(5s);
  get_store_data() = MemoryStore();
  cluster->run_for(2s);
  create_match("m");
}

TEST_F(DeletionTest, OneRequestPerMachineFindsEveryDeletedRecord) {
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
    return get_store_data()
        .execute({.kind = Kind::kList,
                  .key = std::string(kMatchKeyPrefix),
                  .range_end = std::string(kMatchKeyRangeEnd)})
        .entries;
  };
  cluster->run_for(1s);
  ASSERT_EQ(list_records().size(), kMatchCount);
  int read_count = 0;
  cluster->get_store().set_observer([&](const StoreRequest& request) {
    read_count += request.kind == Kind::kGet && request.key.starts_with(kMatchKeyPrefix) ? 1 : 0;
  });
  cluster->run_for(3s);
  EXPECT_LE(read_count, 6 * kNodeCount);

  for (const StoreEntry& record : list_records()) {
    get_store_data().execute(make_delete_request(record));
  }
  cluster->run_for(3s);
  EXPECT_EQ(list_records().size(), kMatchCount);
  EXPECT_EQ(count_events(NodeEventKind::kMatchAborted), 0);
}

}  // namespace
}  // namespace tickwire::test

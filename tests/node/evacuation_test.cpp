// What a drained or cordoned node does with its results, its requests and new matches.
#include "node/archive/archive_calls.h"
#include "node/archive/evacuation_progress.h"
#include "node/archive_fixture.h"
#include "node/control/worker_record.h"

namespace tickwire::test {
namespace {

// Nodes 0 to 2 hold the results. The other nodes are stopped until `start_new_nodes`.
class EvacuationTest : public ArchiveTest {
 protected:
  static constexpr int kOldNodeCount = 3;

  void start_old_nodes(int thread_count = 1) {
    start_cluster({.cluster = {.node_count = 6, .threads_per_node = thread_count}});
    for (int index = kOldNodeCount; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).start_drain();
    }
    cluster->run_for(2s);
  }

  void start_new_nodes(const NodeConditions& conditions = {}) {
    game.build = "test-2";
    for (int index = kOldNodeCount; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).restart();
      cluster->get_node(index).set_conditions(conditions);
    }
    cluster->run_for(1s);
  }

  void create_results(int result_count) {
    for (int index = 0; index < result_count; ++index) {
      create_match(std::to_string(index));
      call<AppliedTick>(EndMatchRequest{std::to_string(index)});
    }
    cluster->run_for(2s);
  }

  void start_cordon(int node_index) {
    cluster->get_node(node_index).post_to_workers([](Worker& worker, TimePoint now) {
      worker.start_cordon(now);
    });
  }

  void retire_old_nodes(Duration timeout = 60s) {
    for (int index = 0; index < kOldNodeCount; ++index) {
      start_cordon(index);
    }
    for (int index = 0; index < kOldNodeCount; ++index) {
      ASSERT_TRUE(
          cluster->run_until([&] { return !cluster->get_node(index).is_running(); }, timeout));
    }
    cluster->run_for(1ms);
  }

  void expect_two_copies_on_new_nodes(std::size_t result_count) {
    std::map<std::string, int> copy_counts;
    for (int index = kOldNodeCount; index < cluster->get_node_count(); ++index) {
      const auto match_ids = list_archives(cluster->get_node(index).get_disk());
      for (const std::string& match_id : *match_ids) {
        ++copy_counts[match_id];
      }
    }
    EXPECT_EQ(copy_counts.size(), result_count);
    EXPECT_THAT(copy_counts, testing::Each(testing::Pair(testing::_, testing::Ge(2))));
    EXPECT_EQ(count_events(NodeEventKind::kArchiveError), 0);
  }

  // Writes the records of workers that have stopped without deregistering.
  void register_dead_workers(const std::string& build, int worker_count) {
    for (int index = 0; index < worker_count; ++index) {
      const std::string name = fmt::format("dead-{}-{}", build, index);
      const std::uint64_t position = compute_worker_position(name, 0);
      const WorkerEndpoint endpoint{.id = position,
                                    .peer_address = Address::from_ipv4(0x0b000001 + index, 1),
                                    .node = name,
                                    .machine = name};
      get_store_data().execute({.kind = StoreRequest::Kind::kCompareAndSwap,
                                .key = WorkerKeyRange::of_build(build).make_key(position),
                                .value = format_worker_record({endpoint, build})});
    }
  }
};

TEST_F(EvacuationTest, BusyTargetsReceiveEveryResult) {
  start_old_nodes();
  create_results(60);
  start_new_nodes({.peer_delay = 100ms});
  retire_old_nodes();
  expect_two_copies_on_new_nodes(60);
}

TEST_F(EvacuationTest, NodeStaysWhileALongTransferProgresses) {
  start_old_nodes();
  MatchSpec spec = make_test_spec("m");
  spec.allows_fault_injection = true;
  call<MatchStatus>(CreateMatchRequest{spec});
  for (int storm = 0; storm < 30; ++storm) {
    call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(2500)});
    cluster->run_for(100ms);
  }
  end_match();
  start_new_nodes({.peer_delay = 400ms});
  const TimePoint start_time = cluster->get_time();
  retire_old_nodes(300s);
  expect_two_copies_on_new_nodes(1);
  EXPECT_GT(cluster->get_time() - start_time, kCopyFetchTimeout);
}

TEST_F(EvacuationTest, RecordsOfDeadWorkersHideNoTarget) {
  start_old_nodes();
  create_results(2);
  for (const char* const build : {"test-1", "test-2", "retired-1", "retired-2"}) {
    register_dead_workers(build, 300);
  }
  start_new_nodes();
  retire_old_nodes();
  expect_two_copies_on_new_nodes(2);
}

TEST_F(EvacuationTest, TargetsThatStartDuringTheEvacuationAreUsed) {
  start_old_nodes();
  create_results(2);
  for (int index = 0; index < kOldNodeCount; ++index) {
    start_cordon(index);
  }
  cluster->run_for(4s);
  start_new_nodes();
  retire_old_nodes();
  expect_two_copies_on_new_nodes(2);
}

TEST_F(EvacuationTest, ResultStaysReadableWhenItPassesMoreNodesThanTheRecordLists) {
  constexpr int kNodeCount = 20;
  play_match({.cluster = {.node_count = kNodeCount}});
  end_match();
  for (int running_count = kNodeCount; running_count > 3; --running_count) {
    SimulatedNode& holder = *find_holders().at(0);
    holder.start_drain();
    ASSERT_TRUE(cluster->run_until([&] { return !holder.is_running(); }, 5s));
  }
  cluster->run_for(1s);
  expect_complete_archive();
}

TEST_F(EvacuationTest, TargetsThatHaveAnUnlistedCopyListItAgain) {
  play_match({.cluster = {.node_count = 3}});
  end_match();
  cluster->run_for(60s);
  MatchConfig config = read_record();
  config.archive_copies.resize(1);
  const std::string key = get_match_key("m");
  get_store_data().execute(
      {.kind = StoreRequest::Kind::kCompareAndSwap,
       .key = key,
       .value = format_match_config(config),
       .expected_revision = get_store_data().execute({.key = key}).get_revision()});
  SimulatedNode& holder = cluster->find_node(config.archive_copies[0].worker.node);
  holder.start_drain();
  ASSERT_TRUE(cluster->run_until([&] { return !holder.is_running(); }, 5s));
  cluster->run_for(100ms);
  EXPECT_THAT(read_record().archive_copies, testing::SizeIs(3));
}

TEST_F(EvacuationTest, DrainHandsResultsOverWhileItsMatchCannotMove) {
  start_old_nodes();
  create_results(2);
  create_match("running");
  start_new_nodes();
  for (int index = 0; index < kOldNodeCount; ++index) {
    cluster->get_node(index).start_drain();
  }
  cluster->run_for(5s);
  expect_two_copies_on_new_nodes(2);
}

TEST_F(EvacuationTest, TargetsThatFailEveryWriteDoNotKeepTheNodesRunning) {
  start_old_nodes();
  create_results(20);
  start_new_nodes();
  for (int index = kOldNodeCount; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).set_conditions({.is_disk_full = true});
  }
  retire_old_nodes(30s);
  EXPECT_EQ(std::ranges::count(events, describe_remaining_copies(20), &NodeEvent::detail), 3);
}

TEST_F(EvacuationTest, CordonedNodeWithIdleWorkersAnswersEveryRequest) {
  start_old_nodes(/*thread_count=*/4);
  create_match("m");
  start_cordon(0);
  cluster->run_for(3s);
  for (int count = 0; count < 8; ++count) {
    call<IssuedToken>(IssueTokenRequest{"m", "player"});
  }
}

TEST_F(EvacuationTest, DrainDoesNotWaitForAForwardedCreation) {
  start_old_nodes();
  start_new_nodes();
  for (int index = 0; index < kOldNodeCount; ++index) {
    cluster->get_node(index).set_conditions({.extra_load_cost = 20s});
  }
  Status status;
  cluster->submit_request(kOldNodeCount, CreateMatchRequest{make_test_spec("m")},
                          [&](const ControlResponse& response) { status = response.status; });
  cluster->run_for(1s);
  SimulatedNode& node = cluster->get_node(kOldNodeCount);
  node.start_drain();
  EXPECT_TRUE(cluster->run_until([&] { return !node.is_running(); }, 3s));
  EXPECT_THAT(status, is_error(StatusCode::kUnavailable, "loading"));
}

TEST_F(EvacuationTest, DrainDoesNotWaitForTheLoadOfANewMatch) {
  start_old_nodes();
  for (int index = 0; index < kOldNodeCount; ++index) {
    cluster->get_node(index).set_conditions({.extra_load_cost = 20s});
  }
  cluster->submit_request(0, CreateMatchRequest{make_test_spec("m")},
                          [](const ControlResponse&) {});
  cluster->run_for(1s);
  for (int index = 0; index < kOldNodeCount; ++index) {
    cluster->get_node(index).start_drain();
  }
  cluster->run_for(6s);
  for (int index = 0; index < kOldNodeCount; ++index) {
    EXPECT_FALSE(cluster->get_node(index).is_running()) << index;
  }
}

TEST_F(EvacuationTest, CordonedNodeIsNoSecondStandbyOfANewMatch) {
  start_old_nodes();
  create_match("before");
  start_cordon(0);
  cluster->run_for(10ms);
  create_match("after");
  cluster->run_for(3s);
  call<AppliedTick>(EndMatchRequest{"before"});
  EXPECT_TRUE(cluster->run_until([&] { return !cluster->get_node(0).is_running(); }, 5s));
}

}  // namespace
}  // namespace tickwire::test

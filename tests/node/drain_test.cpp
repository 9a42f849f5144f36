// What a drained or cordoned node does with its results, its requests and new matches.
#include "node/upload_fixture.h"

namespace tickwire::test {
namespace {

// Nodes 0 to 2 hold the results. The other nodes are stopped until `start_new_nodes`.
class DrainTest : public UploadTest {
 protected:
  static constexpr int kOldNodeCount = 3;

  void start_old_nodes(int thread_count = 1) {
    start_cluster({.cluster = {.node_count = 6, .threads_per_node = thread_count}});
    for (int index = kOldNodeCount; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).start_drain();
    }
    cluster->run_for(2s);
  }

  void start_new_nodes() {
    game.build = "test-2";
    for (int index = kOldNodeCount; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).restart();
    }
    cluster->run_for(1s);
  }

  // Uploads stay blocked.
  void create_pending_results(int result_count) {
    block_uploads();
    for (int index = 0; index < result_count; ++index) {
      create_match(std::to_string(index));
      call<AppliedTick>(SendCommandRequest{std::to_string(index), "emit"});
      cluster->submit_request(0, EndMatchRequest{std::to_string(index)},
                              [](const ControlResponse&) {});
      cluster->run_for(100ms);
    }
    cluster->run_for(2s);
    ASSERT_FALSE(has_complete_result("0"));
  }

  void start_cordon(int node_index) { cluster->get_node(node_index).start_cordon(); }

  std::vector<SimulatedNode*> cordon_old_nodes() {
    std::vector<SimulatedNode*> nodes;
    for (int index = 0; index < kOldNodeCount; ++index) {
      start_cordon(index);
      nodes.push_back(&cluster->get_node(index));
    }
    return nodes;
  }

  void expect_stored_results(int result_count) {
    for (int index = 0; index < result_count; ++index) {
      EXPECT_TRUE(has_complete_result(std::to_string(index))) << index;
    }
    EXPECT_EQ(count_events(NodeEventKind::kArchiveError), 0);
  }
};

TEST_F(DrainTest, SlowStoreReceivesEveryResult) {
  start_old_nodes();
  create_pending_results(60);
  start_new_nodes();
  set_store_path({.one_way_delay = 50ms});
  EXPECT_THAT(wait_for_exits(cordon_old_nodes(), 60s, [&] { expect_stored_results(60); }),
              testing::Each(is_success()));
}

TEST_F(DrainTest, StoreThatReturnsDuringTheCordonReceivesTheResults) {
  start_old_nodes();
  create_pending_results(2);
  cluster->get_store().set_all_member_states(StoreMemberState::kKilled);
  set_store_path({});
  const std::vector<SimulatedNode*> nodes = cordon_old_nodes();
  cluster->run_for(4s);
  EXPECT_TRUE(std::ranges::all_of(nodes, &SimulatedNode::is_running));
  cluster->get_store().set_all_member_states(StoreMemberState::kRunning);
  EXPECT_THAT(wait_for_exits(nodes, 60s, [&] { expect_stored_results(2); }),
              testing::Each(is_success()));
}

TEST_F(DrainTest, ResultStaysReadableWhileAllButThreeNodesAreDrained) {
  constexpr int kNodeCount = 20;
  play_match({.cluster = {.node_count = kNodeCount}});
  end_match();
  const std::vector<SimulatedNode*> holders = find_holders();
  EXPECT_THAT(drain_node(*holders.at(0), 5s), is_success());
  EXPECT_THAT(drain_node(*holders.at(1), 5s), is_success());
  EXPECT_THAT(drain_node(*holders.at(2), kDrainTimeout + 1s), requires_disk());
  for (int index = 0, running_count = kNodeCount - 3; running_count > 3; ++index) {
    if (SimulatedNode& node = cluster->get_node(index); node.is_running()) {
      EXPECT_THAT(drain_node(node, 5s), is_success());
      --running_count;
    }
  }
  cluster->run_for(1s);
  expect_complete_archive();
}

TEST_F(DrainTest, DrainUploadsAResultThatTheStoreHasLostSinceItsConfirmation) {
  play_match({.cluster = {.node_count = 3}});
  end_match();
  cluster->run_for(60s);
  cluster->get_node(1).kill();
  cluster->get_node(2).kill();
  get_store_data().delete_match("m");
  EXPECT_THAT(drain_node(cluster->get_node(0), 5s, [&] { EXPECT_TRUE(has_complete_result("m")); }),
              is_success());
}

TEST_F(DrainTest, DrainUploadsResultsWhileItsMatchCannotMove) {
  start_old_nodes();
  create_pending_results(2);
  create_match("running");
  start_new_nodes();
  set_store_path({});
  for (int index = 0; index < kOldNodeCount; ++index) {
    cluster->get_node(index).start_drain();
  }
  cluster->run_for(5s);
  EXPECT_TRUE(cluster->get_node(0).is_running());
  expect_stored_results(2);
}

TEST_F(DrainTest, FullStoreDoesNotKeepTheNodesRunning) {
  start_old_nodes();
  create_pending_results(20);
  start_new_nodes();
  get_store_data().set_full(true);
  set_store_path({});
  EXPECT_THAT(wait_for_exits(cordon_old_nodes(), kDrainTimeout + 100ms),
              testing::Each(is_error(StatusCode::kUnavailable, "the data of 20 outbox files")));
}

TEST_F(DrainTest, AllHoldersCanBeDrainedAtOnce) {
  play_match();
  end_match();
  EXPECT_THAT(drain_nodes(find_holders(), 3s, [&] { expect_complete_archive(); }),
              testing::Each(is_success()));
  EXPECT_EQ(count_events(NodeEventKind::kArchiveError), 0);
}

TEST_F(DrainTest, HolderThatCannotReachTheStoreReportsItWhenItStops) {
  play_match({.cluster = {.node_count = 3}});
  end_match();
  cluster->get_node(0).set_conditions({.blocks_store = true});
  EXPECT_THAT(drain_node(cluster->get_node(0), kDrainTimeout + 100ms), requires_disk());
}

TEST_F(DrainTest, CordonedNodeWithIdleWorkersAnswersEveryRequest) {
  start_old_nodes(/*thread_count=*/4);
  create_match("m");
  start_cordon(0);
  cluster->run_for(3s);
  for (int count = 0; count < 8; ++count) {
    call<IssuedToken>(IssueTokenRequest{"m", "player"});
  }
}

TEST_F(DrainTest, DrainDoesNotWaitForAForwardedCreation) {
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

TEST_F(DrainTest, DrainDoesNotWaitForTheLoadOfANewMatch) {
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

TEST_F(DrainTest, CordonedNodeIsNoSecondStandbyOfANewMatch) {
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

// A restore of the store with all nodes stopped, in a cluster of two builds. The backup lacks the
// match "m", which was running on the old build.
#include "node/result_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class MixedReleaseRestoreTest : public ResultTest {
 protected:
  static constexpr int kNodesPerBuild = 3;
  static constexpr int kNewNodeIndex = kNodesPerBuild;
  static constexpr const char* kNewBuild = "test-2";

  void SetUp() override {
    start_cluster({.cluster = {.node_count = 2 * kNodesPerBuild}});
    restart_nodes(kNewNodeIndex, kNewBuild);
    cluster->run_for(5s);
    const MemoryStore backup = get_store_data();
    play_match_on_cluster();
    stop_cluster();
    get_store_data() = backup;
  }

  void restart_nodes(int first_index, const std::string& build,
                     const NodeConditions& conditions = {}) {
    game.build = build;
    for (int index = first_index; index < first_index + kNodesPerBuild; ++index) {
      cluster->get_node(index).kill();
      cluster->get_node(index).set_conditions(conditions);
      cluster->get_node(index).restart();
    }
  }

  // For 5 s, a holder of 0.3.0 writes neither the record nor the claim of an unfinished copy.
  void start_older_release() {
    restart_nodes(0, old_build, {.blocks_store = true, .emulates_older_release = true});
    cluster->get_queue().post(cluster->get_time() + 5s, [this] {
      for (int index = 0; index < kNodesPerBuild; ++index) {
        cluster->get_node(index).set_conditions({.emulates_older_release = true});
      }
    });
  }

  Status create_on_new_build(const std::string& match_id) {
    MatchSpec spec = make_test_spec(match_id);
    spec.build = kNewBuild;
    return get_error(CreateMatchRequest{spec}, kNewNodeIndex);
  }

  // Repeats `request` while it returns kUnavailable, for up to 30 s.
  StatusCode call_with_retries(const std::function<Status()>& request) {
    const TimePoint deadline = cluster->get_time() + 30s;
    StatusCode code = StatusCode::kUnavailable;
    while (code == StatusCode::kUnavailable && cluster->get_time() < deadline) {
      cluster->run_for(100ms);
      code = request().get_code();
    }
    return code;
  }

  StatusCode get_match_status_code() {
    return call_with_retries([&] { return get_error(GetMatchRequest{"m"}, kNewNodeIndex); });
  }

  std::string old_build = game.build;
};

TEST_F(MixedReleaseRestoreTest, MatchOfTheOlderReleaseIsNotDenied) {
  start_older_release();
  restart_nodes(kNewNodeIndex, kNewBuild);
  EXPECT_EQ(get_match_status_code(), StatusCode::kOk);
  EXPECT_EQ(call_with_retries([&] { return get_error(GetMatchRequest{"other"}, kNewNodeIndex); }),
            StatusCode::kNotFound);
}

TEST_F(MixedReleaseRestoreTest, IdOfTheOlderReleaseIsNotReused) {
  start_older_release();
  restart_nodes(kNewNodeIndex, kNewBuild);
  EXPECT_EQ(call_with_retries([&] { return create_on_new_build("m"); }),
            StatusCode::kAlreadyExists);
  EXPECT_EQ(call_with_retries([&] { return create_on_new_build("other"); }), StatusCode::kOk);
}

TEST_F(MixedReleaseRestoreTest, NodeWithAnEmptyDiskDoesNotDenyTheMatch) {
  cluster->get_node(kNewNodeIndex).wipe_disk();
  start_older_release();
  restart_nodes(kNewNodeIndex, kNewBuild);
  EXPECT_EQ(get_match_status_code(), StatusCode::kOk);
}

TEST_F(MixedReleaseRestoreTest, OtherBuildOfThisReleaseDelaysNoCreation) {
  restart_nodes(0, old_build);
  restart_nodes(kNewNodeIndex, kNewBuild);
  EXPECT_TRUE(create_on_new_build("other").is_ok());
}

TEST_F(MixedReleaseRestoreTest, StoppedBuildDelaysNoCreation) {
  restart_nodes(kNewNodeIndex, kNewBuild);
  EXPECT_TRUE(create_on_new_build("other").is_ok());
}

using MixedReleaseKnownIssueTest = MixedReleaseRestoreTest;

TEST_F(MixedReleaseKnownIssueTest, MatchIsNotDeniedAfterALateStartOfItsHolders) {
  restart_nodes(kNewNodeIndex, kNewBuild);
  cluster->run_for(4s);
  start_older_release();
  cluster->run_for(1s);
  expect_known_failure([&] { EXPECT_EQ(get_match_status_code(), StatusCode::kOk); });
}

}  // namespace
}  // namespace tickwire::test

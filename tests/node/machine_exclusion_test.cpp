// A fault of one machine must not be met again on each of its workers.
#include "node/cluster_fixture.h"
#include "test_support/fault_commands.h"

namespace tickwire::test {
namespace {

class MachineExclusionTest : public ClusterTest, public testing::WithParamInterface<std::uint64_t> {
 protected:
  void SetUp() override {
    start_cluster({.seed = GetParam(), .cluster = {.node_count = 4, .threads_per_node = 8}});
  }

  MatchSummary create_match_with_one_standby(const std::string& match_id) {
    MatchSpec spec = make_test_spec(match_id);
    spec.standby_count = 1;
    return call<MatchStatus>(CreateMatchRequest{spec}).summary;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, MachineExclusionTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(MachineExclusionTest, MachineWithoutTheStoreDelaysNoCreation) {
  cluster->get_node(3).set_conditions({.blocks_store = true});
  cluster->run_for(5s);
  for (int index = 0; index < 12; ++index) {
    const TimePoint start_time = cluster->get_time();
    EXPECT_NE(create_match(std::to_string(index)).primary.worker.node, "node-3");
    EXPECT_LT(to_seconds(cluster->get_time() - start_time), 0.5);
  }
}

TEST_P(MachineExclusionTest, StandbyWithAHungDiskIsReplacedOnceAndOnAnotherMachine) {
  const MatchSummary match = create_match_with_one_standby("m");
  const std::string hung_node = match.standbys.at(0).worker.node;
  cluster->find_node(hung_node).set_conditions({.fsync_delay = 1min});
  events.clear();
  join_match({"m", "player"});
  cluster->run_for(30s);
  const MatchRecord record = cluster->get_record("m");
  ASSERT_EQ(record.config.standbys.size(), 1U);
  EXPECT_NE(record.config.standbys[0].worker.node, hung_node);
  EXPECT_EQ(count_events(NodeEventKind::kStandbySeeded), 1);
}

// A command is confirmed when its tick is saved, which takes the disks of both replicas.
TEST_P(MachineExclusionTest, HungDiskDelaysTheEventsOfEachOfItsMatchesOnlyOnce) {
  constexpr int kMatchCount = 12;
  for (int index = 0; index < kMatchCount; ++index) {
    MatchSpec spec = make_test_spec(std::to_string(index));
    spec.standby_count = 1;
    spec.allows_fault_injection = true;
    call<MatchStatus>(CreateMatchRequest{spec});
  }
  cluster->run_for(1s);
  cluster->get_node(3).set_conditions({.fsync_delay = 1min});
  const auto confirm_commands = [&](Duration timeout) {
    const auto answer_count = std::make_shared<int>();
    for (int index = 0; index < kMatchCount; ++index) {
      cluster->submit_request(
          0, SendCommandRequest{std::to_string(index), make_event_storm_command(1)},
          [=](const ControlResponse& response) {
            *answer_count += response.status.is_ok() ? 1 : 0;
          });
    }
    cluster->run_for(timeout);
    return *answer_count;
  };
  // A hanging fsync is noticed after a second. A handover can leave that disk as the standby's.
  confirm_commands(4s);
  for (int round = 0; round < 10; ++round) {
    EXPECT_EQ(confirm_commands(100ms), kMatchCount) << round;
    cluster->run_for(1s);
  }
  EXPECT_GT(count_events(NodeEventKind::kStandbyRemoved), 2);
  EXPECT_EQ(std::ranges::count(events, "seeding a standby on node node-3", &NodeEvent::detail), 0);
}

}  // namespace
}  // namespace tickwire::test

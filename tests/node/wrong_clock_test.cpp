// One node's wrong wall clock must not let the pruning free the id of an acknowledged match early,
// nor shorten the retention of an outbox file.
#include "node/standalone_fixture.h"

namespace tickwire::test {
namespace {

class WrongClockTest : public ResultTest {
 protected:
  void SetUp() override {
    play_match({.cluster = {.node_count = 4}, .outbox_retention = 1min});
    node_index = get_node_index(match.primary);
  }

  void kill_other_nodes() {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      if (index != node_index) {
        cluster->get_node(index).kill();
      }
    }
  }

  void restart_other_nodes() {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      if (index != node_index) {
        cluster->get_node(index).restart();
      }
    }
  }

  void acknowledge_result() { call<std::monostate>(AcknowledgeResultRequest{"m"}, node_index); }

  // Returns true if the pruning of matches that were acknowledged a minute ago leaves the row.
  bool survives_pruning() {
    EXPECT_TRUE(get_store_data().execute(StorePrune{1min}).is_ok());
    return has_record();
  }

  void expect_pruning_after_a_minute() {
    cluster->run_for(55s);
    EXPECT_TRUE(survives_pruning());
    cluster->run_for(45s);
    EXPECT_FALSE(survives_pruning());
  }

  int node_index = 0;
};

TEST_F(WrongClockTest, ClockThatIsBehindAtTheEndAndTheAcknowledgement) {
  get_node(match.primary).set_conditions({.wall_clock_offset = -25h});
  end_match();
  acknowledge_result();
  expect_pruning_after_a_minute();
}

TEST_F(WrongClockTest, ClockThatIsBehindOnTheOnlyRunningMachine) {
  get_node(match.primary).set_conditions({.wall_clock_offset = -25h});
  end_match();
  kill_other_nodes();
  acknowledge_result();
  restart_other_nodes();
  expect_pruning_after_a_minute();
}

TEST_F(WrongClockTest, ClockThatIsAheadOnTheOnlyMachineOfItsBuild) {
  end_match();
  acknowledge_result();
  game.build = "test-2";
  SimulatedNode& node = get_node(match.primary);
  node.start_drain();
  ASSERT_TRUE(cluster->run_until([&] { return !node.is_running(); }, 5s));
  node.set_conditions({.wall_clock_offset = 25h});
  node.restart();
  cluster->run_for(45s);
  EXPECT_TRUE(survives_pruning());
}

TEST_F(WrongClockTest, ClockThatIsAheadOnTheOnlyMachineOfTheCluster) {
  end_match();
  acknowledge_result();
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    if (index != node_index) {
      cluster->get_node(index).start_drain();
    }
  }
  get_node(match.primary).set_conditions({.wall_clock_offset = 25h});
  cluster->run_for(55s);
  EXPECT_TRUE(survives_pruning());
}

TEST_F(StandaloneTest, ClockThatStepsAheadDoesNotShortenTheRetention) {
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  get_only_node().set_conditions({.wall_clock_offset = 25h});
  cluster->run_for(55s);
  EXPECT_THAT(find_holders(), testing::SizeIs(1));
  cluster->run_for(20s);
  EXPECT_THAT(find_holders(), testing::IsEmpty());
}

}  // namespace
}  // namespace tickwire::test

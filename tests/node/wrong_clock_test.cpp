// One wrong wall clock must not free the id of an acknowledged match before the retention.
#include "node/standalone_fixture.h"

namespace tickwire::test {
namespace {

class WrongClockTest : public ResultTest {
 protected:
  void SetUp() override {
    play_match({.cluster = {.node_count = 4}, .record_retention = 1min});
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

  void expect_expiry_after_retention() {
    cluster->run_for(55s);
    EXPECT_TRUE(has_record());
    cluster->run_for(45s);
    EXPECT_FALSE(has_record());
  }

  int node_index = 0;
};

TEST_F(WrongClockTest, ClockThatIsBehindAtTheEndAndTheAcknowledgement) {
  get_node(match.primary).set_conditions({.wall_clock_offset = -25h});
  end_match();
  acknowledge_result();
  expect_expiry_after_retention();
}

TEST_F(WrongClockTest, ClockThatIsBehindOnTheOnlyRunningMachine) {
  get_node(match.primary).set_conditions({.wall_clock_offset = -25h});
  end_match();
  kill_other_nodes();
  acknowledge_result();
  restart_other_nodes();
  expect_expiry_after_retention();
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
  EXPECT_TRUE(has_record());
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
  EXPECT_TRUE(has_record());
}

TEST_F(StandaloneTest, ClockThatStepsAheadDoesNotExpireARecord) {
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  get_only_node().set_conditions({.wall_clock_offset = 25h});
  cluster->run_for(55s);
  EXPECT_TRUE(has_record());
  cluster->run_for(20s);
  EXPECT_FALSE(has_record());
}

}  // namespace
}  // namespace tickwire::test

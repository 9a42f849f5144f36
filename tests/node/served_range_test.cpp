// An acknowledgement covers only the copy that the backend was served.
#include "node/result_fixture.h"

namespace tickwire::test {
namespace {

class ServedRangeTest : public ResultTest {
 protected:
  // Reads the result of an aborted match from a stale copy, and then restarts its last primary.
  void SetUp() override {
    play_match();
    SimulatedNode& stale_node = stop_first_standby();
    const MatchConfig config = read_record();
    for (const ReplicaEndpoint& member : get_members(config)) {
      get_node(member).lose_power();
    }
    stale_node.restart();
    cluster->run_for(40s);
    stale_node_index = get_node_index(match.standbys.at(0));
    ASSERT_LT(read_last_tick(), live_events.back().tick);
    get_node(config.primary).restart();
    cluster->run_for(1s);
  }

  Tick read_last_tick() {
    return call<MatchResult>(GetResultRequest{"m"}, stale_node_index).last_tick;
  }

  void acknowledge_result() {
    call<std::monostate>(AcknowledgeResultRequest{"m"}, stale_node_index);
    cluster->run_for(10s);
  }

  int stale_node_index = 0;
};

TEST_F(ServedRangeTest, CopyThatReturnsBetweenTheReadAndTheAcknowledgementIsKept) {
  acknowledge_result();
  EXPECT_GT(count_files(".orphaned"), 0);
}

TEST_F(ServedRangeTest, ReturnedCopyIsKeptIfOnlyItsResultWasRead) {
  ASSERT_GE(read_last_tick(), live_events.back().tick);
  acknowledge_result();
  EXPECT_GT(count_files(".orphaned"), 0);
}

TEST_F(ServedRangeTest, ReturnedCopyIsDeletedIfItsEventsWereRead) {
  expect_complete_archive();
  acknowledge_result();
  EXPECT_EQ(count_files(".orphaned"), 0);
  EXPECT_THAT(find_holders(), testing::IsEmpty());
}

}  // namespace
}  // namespace tickwire::test

// A drain whose transfers pass a simulated node's bottleneck, which queues 40 ms of datagrams.
#include "node/archive/evacuation_progress.h"
#include "node/result_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class ThrottledDrainTest : public ResultTest {
 protected:
  // Returns true if the only running holder has exited with no remaining copy.
  bool drain_holder(double egress_kbit_s) {
    play_match({.cluster = {.node_count = 5}});
    end_match();
    for (const ReplicaEndpoint& standby : match.standbys) {
      get_node(standby).kill();
    }
    SimulatedNode& node = get_node(match.primary);
    node.set_conditions({.egress_kbit_s = egress_kbit_s});
    node.start_drain();
    EXPECT_TRUE(cluster->run_until([&] { return !node.is_running(); }, 120s));
    cluster->run_for(1ms);
    return std::ranges::count(events, describe_remaining_copies(1), &NodeEvent::detail) == 0;
  }
};

TEST_F(ThrottledDrainTest, ResultIsCopiedThroughAQueueThatHoldsAChunk) {
  EXPECT_TRUE(drain_holder(10'000));
  EXPECT_THAT(find_holders(), testing::SizeIs(2));
}

using ThrottledDrainKnownIssueTest = ThrottledDrainTest;

TEST_F(ThrottledDrainKnownIssueTest, ResultIsCopiedThroughAQueueThatIsSmallerThanAChunk) {
  const bool is_copied = drain_holder(2000);
  expect_known_failure([&] { EXPECT_TRUE(is_copied); });
}

}  // namespace
}  // namespace tickwire::test

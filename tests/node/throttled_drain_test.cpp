// A drain whose transfers pass a simulated node's bottleneck, which queues 40 ms of datagrams.
#include <set>

#include "node/archive/evacuation_progress.h"
#include "node/result_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class ThrottledDrainTest : public ResultTest {
 protected:
  // Returns true if the only running holder has exited with no remaining copy.
  bool drain_holder(const NodeConditions& conditions) {
    end_match();
    for (const ReplicaEndpoint& standby : match.standbys) {
      get_node(standby).kill();
    }
    SimulatedNode& node = get_node(match.primary);
    node.set_conditions(conditions);
    node.start_drain();
    EXPECT_TRUE(cluster->run_until(
        [&] {
          record_scratch_files();
          return !node.is_running();
        },
        120s));
    cluster->run_for(1ms);
    return std::ranges::count(events, describe_remaining_copies(1), &NodeEvent::detail) == 0;
  }

  // Each transfer writes a scratch file of its own on its target.
  void record_scratch_files() {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      SimulatedNode& node = cluster->get_node(index);
      if (!node.is_running() || &node == &get_node(match.primary)) {
        continue;
      }
      const Result<std::vector<FileInfo>> files = node.get_disk().list_files();
      for (const FileInfo& file : *files) {
        if (file.name.ends_with(".tmp")) {
          scratch_file_names.insert(file.name);
        }
      }
    }
  }

  std::set<std::string> scratch_file_names;
};

TEST_F(ThrottledDrainTest, ResultIsCopiedThroughAQueueThatHoldsAChunk) {
  play_match({.cluster = {.node_count = 5}});
  EXPECT_TRUE(drain_holder({.egress_kbit_s = 10'000}));
  EXPECT_THAT(find_holders(), testing::SizeIs(2));
}

// A retransmission of the fetch request is in transit when the first transfer ends.
TEST_F(ThrottledDrainTest, ResultIsSentOnceToEachTarget) {
  play_match({.cluster = {.node_count = 5}});
  for (int storm = 0; storm < 30; ++storm) {
    call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(2500)});
    cluster->run_for(100ms);
  }
  EXPECT_TRUE(drain_holder({.peer_delay = 300ms}));
  EXPECT_THAT(scratch_file_names, testing::SizeIs(2));
  EXPECT_THAT(find_holders(), testing::SizeIs(2));
}

// One transfer takes longer than kCopyFetchTimeout.
TEST_F(ThrottledDrainTest, LargeResultIsSentOnceToEachTarget) {
  play_match({.cluster = {.node_count = 5}});
  for (int storm = 0; storm < 30; ++storm) {
    call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(2500)});
    cluster->run_for(100ms);
  }
  EXPECT_TRUE(drain_holder({.peer_delay = 700ms}));
  EXPECT_THAT(scratch_file_names, testing::SizeIs(2));
  EXPECT_THAT(find_holders(), testing::SizeIs(2));
}

TEST_F(ThrottledDrainTest, DrainEndsIfItsTargetKeepsRestarting) {
  play_match({.cluster = {.node_count = 5}});
  end_match();
  SimulatedNode& target = cluster->get_node(find_uninvolved_node(match));
  for (const ReplicaEndpoint& standby : match.standbys) {
    get_node(standby).kill();
  }
  SimulatedNode& holder = get_node(match.primary);
  holder.set_conditions({.egress_kbit_s = 2000});  // No chunk passes this queue.
  holder.start_drain();
  for (int count = 0; count < 60 && holder.is_running(); ++count) {
    cluster->run_for(2s);
    target.kill();
    target.restart();
  }
  EXPECT_FALSE(holder.is_running());
}

using ThrottledDrainKnownIssueTest = ThrottledDrainTest;

TEST_F(ThrottledDrainKnownIssueTest, ResultIsCopiedThroughAQueueThatIsSmallerThanAChunk) {
  play_match({.cluster = {.node_count = 5}});
  const bool is_copied = drain_holder({.egress_kbit_s = 2000});
  expect_known_failure([&] { EXPECT_TRUE(is_copied); });
}

}  // namespace
}  // namespace tickwire::test

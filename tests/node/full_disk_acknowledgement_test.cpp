// The end of the retention frees space on holders that have restarted on full disks.
#include "node/result_fixture.h"

namespace tickwire::test {
namespace {

using FullDiskAcknowledgementTest = ResultTest;

TEST_F(FullDiskAcknowledgementTest, RestartedHoldersDeleteTheirCopies) {
  play_match({.cluster = {.node_count = 6}, .outbox_retention = 1min});
  end_match();
  for (SimulatedNode* holder : find_holders()) {
    holder->kill();
    holder->set_conditions({.is_disk_full = true});
    holder->restart();
  }
  cluster->run_for(5s);
  expect_complete_archive();
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  cluster->run_for(1min);
  EXPECT_EQ(count_files(".twa") + count_files(".twm"), 0);
}

}  // namespace
}  // namespace tickwire::test

// An acknowledgement frees space on the holders of a cluster that have restarted on full disks.
#include "node/result_fixture.h"

namespace tickwire::test {
namespace {

using FullDiskAcknowledgementTest = ResultTest;

TEST_F(FullDiskAcknowledgementTest, RestartedHoldersDeleteTheirCopies) {
  play_match();
  end_match();
  for (SimulatedNode* holder : find_holders()) {
    holder->kill();
    holder->set_conditions({.is_disk_full = true});
    holder->restart();
  }
  cluster->run_for(5s);
  expect_complete_archive();
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  cluster->run_for(1s);
  EXPECT_EQ(count_files(""), 0);
}

}  // namespace
}  // namespace tickwire::test

#include "node/archive_fixture.h"

namespace tickwire::test {
namespace {

using StandbyTrimTest = ArchiveTest;

TEST_F(StandbyTrimTest, StandbysTrimTheirLogsWhileEveryTickHasEvents) {
  start_cluster({.cluster = {.node_count = 3},
                 .journal = {.segment_bytes = 64 << 10, .quota_bytes = 256 << 10}});
  MatchSpec spec = make_test_spec("m");
  spec.allows_fault_injection = true;
  call<MatchStatus>(CreateMatchRequest{spec});
  cluster->run_for(8s);
  for (int step = 0; step < 400; ++step) {
    cluster->submit_request(0, SendCommandRequest{"m", make_event_storm_command(400)},
                            [](const ControlResponse&) {});
    cluster->run_for(10ms);
  }
  for (int index = 0; index < 3; ++index) {
    EXPECT_GT(list_segments(cluster->get_node(index).get_disk())->front().index, 1U) << index;
  }
}

}  // namespace
}  // namespace tickwire::test

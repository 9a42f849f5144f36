// A match ends although the network between the nodes loses 15% of the datagrams.
#include "node/result_fixture.h"

namespace tickwire::test {
namespace {

class LossyPeerLinkTest : public ResultTest {
 protected:
  static constexpr std::size_t kStormCount = 10;
  static constexpr std::size_t kStormEventCount = 1000;

  void SetUp() override {
    start_cluster({.cluster = {.node_count = 5, .link_loss_percent = 15},
                   .simulation = {.failure_timeout_ms = 500}});
    MatchSpec spec = make_test_spec("m");
    spec.allows_fault_injection = true;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    for (std::size_t index = 0; index < kStormCount; ++index) {
      call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(kStormEventCount)});
      cluster->run_for(500ms);
    }
    call<AppliedTick>(EndMatchRequest{"m"});
    ASSERT_TRUE(cluster->run_until([&] { return count_files(".twa") == 3; }, 10s));
    cluster->run_for(2s);
  }
};

TEST_F(LossyPeerLinkTest, ResultOutlivesTheDisksOfItsStandbys) {
  for (const ReplicaEndpoint& standby : match.standbys) {
    get_node(standby).wipe_disk();
  }
  const MatchResult result = expect_complete_archive();
  EXPECT_EQ(result.phase, MatchPhase::kEnded);
  EXPECT_FALSE(result.may_lack_events);
  EXPECT_FALSE(
      read_page(kStormCount * kStormEventCount, get_node_index(match.primary)).events.empty());
}

}  // namespace
}  // namespace tickwire::test

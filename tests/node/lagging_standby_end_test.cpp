#include "node/archive_fixture.h"

namespace tickwire::test {
namespace {

// The parameter is true if the backend aborts the match.
class LaggingStandbyEndTest : public ArchiveTest, public testing::WithParamInterface<bool> {};

TEST_P(LaggingStandbyEndTest, ClientThatReachesOnlyThatStandbyGetsTheLastEventsAndTheEnd) {
  start_cluster({.cluster = {.node_count = 4}});
  MatchSpec spec = make_test_spec("m");
  spec.allows_fault_injection = true;
  match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
  SimulatedClient& player = join_match({"m", "alice"});
  cluster->run_for(1s);
  for (const ReplicaEndpoint& replica : {match.primary, match.standbys[0]}) {
    cluster->find_node(replica.worker.node)
        .set_conditions({.blocks_client_input = true, .blocks_client_output = true});
  }
  SimulatedNode& lagging_node = cluster->find_node(match.standbys[1].worker.node);
  lagging_node.set_conditions({.blocks_cluster_input = true});
  constexpr std::size_t kEventCount = 500;
  const int node_index = find_uninvolved_node(match);
  call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(kEventCount)}, node_index);
  call<AppliedTick>(GetParam() ? ControlRequest(AbortMatchRequest{"m"}) : EndMatchRequest{"m"},
                    node_index);
  cluster->run_for(500ms);
  ASSERT_TRUE(read_record().has_member(match.standbys[1].id));
  lagging_node.set_conditions({});
  cluster->run_for(3s);
  EXPECT_EQ(player.get_client().get_disconnect_reason(),
            GetParam() ? DisconnectReason::kMatchAborted : DisconnectReason::kMatchEnded);
  EXPECT_EQ(std::ranges::count(player.get_events(), kInjectedEventType, &Event::type), kEventCount);
}

INSTANTIATE_TEST_SUITE_P(Outcomes, LaggingStandbyEndTest, testing::Bool());

}  // namespace
}  // namespace tickwire::test

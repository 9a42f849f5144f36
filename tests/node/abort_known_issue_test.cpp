// Open bugs in what clients and the backend learn about an aborted match.
#include "node/result_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

using AbortKnownIssueTest = ResultTest;

TEST_F(AbortKnownIssueTest, ClientGetsTheLastSavedEventsIfThePrimaryFailsAfterAnException) {
  play_match();
  // The first player is in the audience of every event.
  SimulatedClient& player = join_match({"m", "player"});
  cluster->run_for(1s);
  SimulatedNode& primary = get_node(match.primary);
  const int node_index = get_node_index(match.primary);
  call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(2500)}, node_index);
  primary.submit_control_request(SendCommandRequest{"m", "throw"}, [](const ControlResponse&) {});
  ASSERT_TRUE(cluster->run_until([&] { return read_record().phase == MatchPhase::kAborted; }, 1s));
  primary.set_conditions({.is_paused = true});
  cluster->run_for(5s);
  ASSERT_EQ(player.get_client().get_disconnect_reason(), DisconnectReason::kMatchAborted);
  primary.set_conditions({});
  cluster->run_for(5s);

  const Tick saved_tick = call<MatchResult>(GetResultRequest{"m"}).saved_tick;
  ASSERT_FALSE(player.get_events().empty());
  const EventPage page = read_page(player.get_events().back().sequence + 1, node_index);
  expect_known_failure(
      [&] { EXPECT_TRUE(page.events.empty() || page.events.front().event.tick > saved_tick); });
}

TEST_F(AbortKnownIssueTest, MissingNodesNamesNoRunningNodeThatHasLostItsSeed) {
  play_match({.cluster = {.node_count = 4}});
  SimulatedNode& spare = cluster->get_node(find_uninvolved_node(match));
  spare.set_conditions({.fsync_delay = 5s});
  get_node(match.standbys.at(0)).kill();
  ASSERT_TRUE(cluster->run_until(
      [&] {
        const MatchConfig config = read_record();
        return config.standbys.size() == 2 && !config.has_member(match.standbys.at(0).id);
      },
      3s));
  stop_cluster();
  spare.set_conditions({});
  restart_cluster_after_power_loss();
  cluster->run_for(1min);

  const MatchResult result = expect_complete_archive();
  expect_known_failure([&] { EXPECT_THAT(result.missing_nodes, testing::IsEmpty()); });
}

}  // namespace
}  // namespace tickwire::test

// The events of Game::start have tick 0, which is also the saved tick before any fsync.
#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

class StartEventGame : public TestGame {
 public:
  using TestGame::TestGame;

  void start(TickContext& context) override {
    TestGame::start(context);
    context.emit_event(get_test_schema().echo_event, to_byte_span("start"), {});
  }
};

using StartEventsTest = ClusterTest;

TEST_F(StartEventsTest, AreServedOnlyAfterTwoMachinesHaveFsyncedThem) {
  game = make_test_game<StartEventGame>();
  start_cluster({.cluster = {.node_count = 3}});
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).set_conditions({.fsync_delay = 500ms});
  }
  create_match("m");
  ASSERT_EQ(call<MatchStatus>(GetMatchRequest{"m"}).progress->saved_tick, 0U);
  EXPECT_THAT(call<EventPage>(ReadEventsRequest{"m", 1}).events, testing::IsEmpty());

  cluster->run_for(1500ms);
  EXPECT_EQ(call<EventPage>(ReadEventsRequest{"m", 1}).events.at(0).event.tick, 0U);
}

// The parameters say whether another node creates the match before the killed nodes return, and
// whether the nodes of the spares keep running.
class InterruptedCreationTest : public ClusterTest,
                                public testing::WithParamInterface<std::tuple<bool, bool>> {
 protected:
  std::vector<SimulatedNode*> list_three_nodes(int first_index) {
    return {&cluster->get_node(first_index), &cluster->get_node(first_index + 1),
            &cluster->get_node(first_index + 2)};
  }
};

TEST_P(InterruptedCreationTest, LeavesTheIdUsableAndLogsNoError) {
  const auto [is_id_taken, do_spares_survive] = GetParam();
  game = make_test_game<StartEventGame>();
  start_cluster({.cluster = {.node_count = 6}});
  const std::vector<SimulatedNode*> replica_nodes = list_three_nodes(0);
  const std::vector<SimulatedNode*> other_nodes = list_three_nodes(3);
  std::ranges::for_each(other_nodes, &SimulatedNode::start_drain);
  cluster->run_for(5s);
  std::vector<SimulatedNode*> unseeded_nodes = replica_nodes;
  cluster->set_observer({.handle_event = [&](int node_index, const NodeEvent& event) {
    events.push_back(event);
    if (event.kind == NodeEventKind::kStandbySeeded) {
      std::erase(unseeded_nodes, &cluster->get_node(node_index));
    }
  }});
  cluster->submit_request(0, CreateMatchRequest{make_test_spec("m")},
                          [](const ControlResponse&) {});
  for (int step = 0; step < 100000 && count_events(NodeEventKind::kStandbySeeded) == 0; ++step) {
    cluster->run_for(10us);
  }
  for (SimulatedNode* node : replica_nodes) {
    node->set_conditions({.blocks_store = true});
  }
  cluster->run_for(1s);
  ASSERT_EQ(count_events(NodeEventKind::kMatchStarted), 0);
  ASSERT_EQ(unseeded_nodes.size(), 1U);
  const std::vector<SimulatedNode*> killed_nodes =
      do_spares_survive ? unseeded_nodes : replica_nodes;
  std::ranges::for_each(killed_nodes, &SimulatedNode::kill);
  for (SimulatedNode* node : replica_nodes) {
    node->set_conditions({});
  }
  std::ranges::for_each(other_nodes, &SimulatedNode::restart);
  cluster->run_for(20s);
  if (is_id_taken) {
    call<MatchStatus>(CreateMatchRequest{make_test_spec("m")}, 3);
  }
  for (SimulatedNode* node : killed_nodes) {
    node->restart();
  }
  cluster->run_for(20s);
  EXPECT_EQ(count_events(NodeEventKind::kArchiveError), 0);
  // Surviving standbys complete the creation.
  EXPECT_EQ(get_error(GetMatchRequest{"m"}).get_code(),
            is_id_taken || do_spares_survive ? StatusCode::kOk : StatusCode::kNotFound);
  EXPECT_TRUE(call<MatchStatus>(CreateMatchRequest{make_test_spec("m")}).progress.has_value());
}

INSTANTIATE_TEST_SUITE_P(All, InterruptedCreationTest,
                         testing::Combine(testing::Bool(), testing::Bool()));

}  // namespace
}  // namespace tickwire::test

// The events of Game::start have tick 0, which is also the saved tick before any fsync.
#include "journal/archive_file.h"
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

// The parameter says whether another node creates the match before the killed nodes return.
class InterruptedCreationTest : public ClusterTest, public testing::WithParamInterface<bool> {
 protected:
  std::vector<SimulatedNode*> list_three_nodes(int first_index) {
    return {&cluster->get_node(first_index), &cluster->get_node(first_index + 1),
            &cluster->get_node(first_index + 2)};
  }
};

TEST_P(InterruptedCreationTest, LeavesNoFileAndNoError) {
  game = make_test_game<StartEventGame>();
  start_cluster({.cluster = {.node_count = 6}});
  const std::vector<SimulatedNode*> replica_nodes = list_three_nodes(0);
  const std::vector<SimulatedNode*> other_nodes = list_three_nodes(3);
  std::ranges::for_each(other_nodes, &SimulatedNode::start_drain);
  cluster->run_for(5s);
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
  std::ranges::for_each(replica_nodes, &SimulatedNode::kill);
  std::ranges::for_each(other_nodes, &SimulatedNode::restart);
  cluster->run_for(20s);
  if (GetParam()) {
    call<MatchStatus>(CreateMatchRequest{make_test_spec("m")}, 3);
  }
  for (SimulatedNode* node : replica_nodes) {
    node->set_conditions({});
    node->restart();
  }
  cluster->run_for(20s);
  EXPECT_EQ(count_events(NodeEventKind::kResultDeleted), 3);
  EXPECT_EQ(count_events(NodeEventKind::kArchiveError), 0);
  for (SimulatedNode* node : replica_nodes) {
    EXPECT_THAT(*list_archives(node->get_disk()), testing::IsEmpty());
    EXPECT_THAT(*list_side_files(node->get_disk()), testing::IsEmpty());
  }
}

INSTANTIATE_TEST_SUITE_P(IdIsTaken, InterruptedCreationTest, testing::Bool());

}  // namespace
}  // namespace tickwire::test

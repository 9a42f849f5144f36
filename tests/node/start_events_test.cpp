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
class InterruptedCreationTest : public ClusterTest, public testing::WithParamInterface<bool> {};

TEST_P(InterruptedCreationTest, LeavesNoFileAndNoError) {
  game = make_test_game<StartEventGame>();
  start_cluster({.cluster = {.node_count = 4}});
  cluster->run_for(5s);
  SimulatedNode& creator = cluster->get_node(0);
  cluster->submit_request(0, CreateMatchRequest{make_test_spec("m")},
                          [](const ControlResponse&) {});
  for (int step = 0; step < 100000 && count_events(NodeEventKind::kStandbySeeded) == 0; ++step) {
    cluster->run_for(10us);
  }
  creator.set_conditions({.blocks_store = true});
  cluster->run_for(1s);
  creator.kill();
  creator.set_conditions({});
  cluster->run_for(20s);
  if (GetParam()) {
    call<MatchStatus>(CreateMatchRequest{make_test_spec("m")}, 1);
  }
  creator.restart();
  cluster->run_for(20s);
  EXPECT_EQ(count_events(NodeEventKind::kResultDeleted), 1);
  EXPECT_EQ(count_events(NodeEventKind::kArchiveError), 0);
  EXPECT_THAT(*list_archives(creator.get_disk()), testing::IsEmpty());
  EXPECT_THAT(*list_side_files(creator.get_disk()), testing::IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(IdIsTaken, InterruptedCreationTest, testing::Bool());

}  // namespace
}  // namespace tickwire::test

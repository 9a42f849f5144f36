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

}  // namespace
}  // namespace tickwire::test

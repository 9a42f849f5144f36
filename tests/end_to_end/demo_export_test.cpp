#include "cli/demo_export.h"

#include <fstream>

#include "support/journaled_node.h"
#include "support/runtime_fixture.h"
#include "support/scripted_match.h"
#include "tickwire/demo.h"

namespace tickwire::test {
namespace {

// Sends one event to each player that leaves.
class LeaveEventGame : public TestGame {
 public:
  using TestGame::TestGame;

  void handle_leave(TickContext& context, PlayerIndex player, LeaveReason reason) override {
    TestGame::handle_leave(context, player, reason);
    context.emit_event(get_test_schema().echo_event, {}, {Audience::Kind::kPlayer, player});
  }
};

class DemoExportTest : public DirectoryTest {};

TEST_F(DemoExportTest, DemoHasTheEventOfItsViewersLeaveAndNotThatOfThePreviousHolder) {
  const GameDefinition game = make_test_game<LeaveEventGame>();
  ScriptedMatch primary(game);
  JournaledNode node;
  node.start_replica(1, primary.get_match());
  const SeatChange leave{.kind = SeatChange::Kind::kLeave};
  const std::vector<std::vector<SeatChange>> changes_by_tick{
      {{.kind = SeatChange::Kind::kAiJoin}}, {leave, make_join(0, "alice")}, {}, {leave}, {}, {}};
  for (const std::vector<SeatChange>& changes : changes_by_tick) {
    primary.get_next_frame().seat_changes = changes;
    node.append_frame(1, primary.run_tick());
  }
  node.append({1, SavedTickRecord{changes_by_tick.size()}});
  ASSERT_TRUE(node.commit());
  const std::string name = "journal-000000000001.twj";
  Bytes bytes;
  ASSERT_TRUE(node.get_disk().read_file(name, 0, 1 << 24, bytes).is_ok());
  std::ofstream(get_path(name)) << to_string_view(bytes);

  Replay replay = *Replay::open(game, {get_path("")}, "match-1");
  DemoPlayer player = *DemoPlayer::open(*export_demo(replay, "alice"));
  ASSERT_TRUE(player.advance(100).is_ok());
  std::vector<Tick> ticks;
  while (const std::optional<Event> event = player.poll_event()) {
    if (event->type == get_test_schema().echo_event) {
      ticks.push_back(event->tick);
    }
  }
  EXPECT_THAT(ticks, testing::ElementsAre(4));
}

}  // namespace
}  // namespace tickwire::test

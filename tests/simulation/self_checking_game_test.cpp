#include "scenario/simulation/self_checking_game.h"

#include <gmock/gmock.h>

#include "support/scripted_match.h"

namespace tickwire::test {
namespace {

using testing::Contains;
using testing::HasSubstr;

TEST(SelfCheckingGameTest, ReportsSavedBytesOfAnotherTickAndTheReuseOfAnInstance) {
  const GameDefinition game = make_test_game();
  const SelfCheckingGame wrapper(game, {.game_variant = GameVariant::kNondeterministic});
  ScriptedMatch primary(wrapper.get_node_definition());
  primary.add_players(2);
  primary.run_ticks(5);
  const Bytes old_bytes = *primary.get_match().save_private_state();
  primary.run_tick();
  EXPECT_THAT(wrapper.get_failures(), testing::IsEmpty());

  MatchSetup setup = *create_match_setup(wrapper.get_node_definition(), make_test_spec());
  ASSERT_TRUE(setup.game->restore(primary.get_match().get_world(), old_bytes).is_ok());
  EXPECT_THAT(wrapper.get_failures(), Contains(HasSubstr("World does not belong")));

  const Bytes checkpoint = *primary.get_match().save_checkpoint();
  ScriptedMatch(*Match::load(wrapper.get_node_definition(), checkpoint, std::move(setup)), 2)
      .run_tick();
  EXPECT_THAT(wrapper.get_failures(), Contains(HasSubstr("an instance that has run")));
}

}  // namespace
}  // namespace tickwire::test

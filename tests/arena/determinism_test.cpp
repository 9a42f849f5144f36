#include <gtest/gtest.h>

#include "support/arena_match.h"

namespace arena {
namespace {

// Bots call std::atan2, so these inputs are drawn instead.
void add_random_inputs(ArenaMatch& match, tickwire::Random& random, PlayerIndex player_count) {
  const auto& fields = get_schema().schema->get_input_fields();
  for (PlayerIndex player = 0; player < player_count; ++player) {
    tickwire::Input input;
    for (std::size_t index = 0; index < fields.size(); ++index) {
      input.values[index] = random.draw_int(fields[index].min, fields[index].max);
    }
    match.add_input(player, input, match.get_world().get_tick());
  }
}

std::uint64_t compute_final_hash(bool uses_floats) {
  constexpr PlayerIndex kPlayerCount = 32;
  ArenaMatch match({{"float_physics", uses_floats}, {"size_m", 64.0}});
  for (PlayerIndex player = 0; player < kPlayerCount; ++player) {
    match.add_player(player);
  }
  tickwire::Random random(7);
  for (int tick = 0; tick < 600; ++tick) {
    add_random_inputs(match, random, kPlayerCount);
    match.step();
  }
  std::uint64_t hash = 0;
  for (const std::int32_t word : match.get_world().get_words()) {
    hash = tickwire::Random(hash ^ static_cast<std::uint32_t>(word)).draw_bits();
  }
  return hash;
}

// CI runs this with GCC at -O3 and with Clang at -O1. A change of the rules changes the hashes, and
// must then also change GameDefinition::build.
TEST(DeterminismTest, EveryCompilerReachesTheSameState) {
  EXPECT_EQ(compute_final_hash(false), 9270818947878406297U);
  EXPECT_EQ(compute_final_hash(true), 13506592873648347987U);
}

TEST(DeterminismTest, ReplicaFromCheckpointFollowsThePrimaryToTheSameResult) {
  ArenaMatch primary({{"float_physics", true}, {"match_duration_s", 6.0}});
  primary.add_bots(64);
  primary.run_ticks(200);
  const auto standby =
      tickwire::Match::load(primary.get_game(), *primary.get_match().save_checkpoint());
  ASSERT_TRUE(standby.is_ok()) << standby.get_status().get_message();
  while (!primary.get_match().is_over()) {
    const tickwire::Status status = (*standby)->apply_frame(primary.step());
    ASSERT_TRUE(status.is_ok()) << status.get_message();
  }
  EXPECT_EQ((*standby)->get_result(), primary.get_match().get_result());
}

TEST(GeometryTest, SineIsAccurateOverTheFullTurn) {
  for (std::int32_t angle = -kFullTurn; angle <= kFullTurn; angle += 7) {
    ASSERT_NEAR(compute_sine(angle), std::sin(angle * kRadiansPerAngleUnit), 0.0002) << angle;
  }
}

}  // namespace
}  // namespace arena

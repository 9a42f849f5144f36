// A scripted arena player.
#pragma once

#include "arena/schema.h"
#include "arena/settings.h"
#include "tickwire/bot.h"
#include "tickwire/random.h"

namespace arena {

// Runs between goals near its home and to pickups, jumps, turns at random, fires projectiles, and
// fires the railgun when an opponent crosses its line of sight.
class ArenaBot final : public tickwire::Bot {
 public:
  ArenaBot(const tickwire::MatchParameters& parameters, std::uint64_t seed);

  tickwire::Input choose_input(const tickwire::Client& client) override;
  void predict_input(tickwire::InputContext& context) override;

  // `choose_input` without a client: `world` is the predicted world.
  tickwire::Input plan_input(const World& world, PlayerIndex player, int tick_rate);

 private:
  void choose_goal(const World& world, PlayerIndex player);
  void turn();
  Weapon choose_weapon(const World& world, ObjectId avatar, Vector2 position, int tick_rate);

  Settings settings_;
  tickwire::Random random_;
  Vector2 goal_;
  std::int32_t remaining_goal_ticks_ = 0;
  std::int32_t turn_rate_ = 0;
  std::int32_t yaw_ = 0;
  std::int32_t pitch_ = 0;
};

[[nodiscard]] std::unique_ptr<tickwire::Bot> create_bot(const tickwire::MatchParameters& parameters,
                                                        std::uint64_t seed);

// Returns the angle of `offset`, in [0, kFullTurn). For clients only: it uses std::atan2.
[[nodiscard]] std::int32_t compute_angle(Vector2 offset);

}  // namespace arena

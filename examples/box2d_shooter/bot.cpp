#include "bot.h"

#include <fmt/format.h>
#include <tickwire/client.h>
#include <tickwire/random.h>

#include <array>
#include <cmath>
#include <cstdlib>

#include "movement.h"

namespace shooter {
namespace {

class ShooterBot final : public Bot {
 public:
  ShooterBot(Map map, std::uint64_t seed) : map_(std::move(map)), random_(seed) {}

  Input choose_input(const Client& client) override {
    const double tick_seconds = 1.0 / client.get_session().tick_rate;
    if (random_.draw_bool(tick_seconds)) {
      input_.set(kSchema.move_x, random_.draw_int(-100, 100));
      input_.set(kSchema.move_y, random_.draw_int(-100, 100));
    }
    if (random_.draw_bool(10 * tick_seconds)) {
      aim_at_nearest_player(client.get_predicted_world(), client.get_avatar());
    }
    return input_;
  }

  std::optional<Bytes> choose_command(const Client& client) override {
    constexpr double kMeanChatIntervalSeconds = 20;
    constexpr std::array<std::string_view, 4> kLines{"gg", "behind you!", "\"nice\" shot \\o/",
                                                     "à gauche"};
    if (!random_.draw_bool(1 / (kMeanChatIntervalSeconds * client.get_session().tick_rate))) {
      return std::nullopt;
    }
    const ByteSpan line = std::as_bytes(std::span(kLines[random_.draw_bits() % kLines.size()]));
    return Bytes(line.begin(), line.end());
  }

  void predict_input(InputContext& context) override { move_player(map_, context); }

 private:
  void aim_at_nearest_player(const World& world, ObjectId avatar) {
    const Point own = get_position(world, avatar, kSchema.player);
    float nearest_distance = 30;  // Farther players are out of range.
    input_.set(kSchema.fire, 0);
    world.for_each(kSchema.player.type, [&](ObjectId player) {
      const Point other = get_position(world, player, kSchema.player);
      const float distance = std::hypot(other.x - own.x, other.y - own.y);
      if (player != avatar && distance < nearest_distance) {
        nearest_distance = distance;
        input_.set(kSchema.aim, to_angle_units(std::atan2(other.y - own.y, other.x - own.x)));
        input_.set(kSchema.fire, 1);
      }
    });
  }

  Map map_;
  Random random_;
  Input input_;
};

}  // namespace

std::unique_ptr<Bot> create_bot(const MatchParameters& parameters, std::uint64_t seed) {
  Result<Map> map = Map::load(parameters.get_string("map"));
  if (!map.is_ok()) {
    fmt::print(stderr, "error: {}\n", map.get_status().get_message());
    std::_Exit(2);
  }
  return std::make_unique<ShooterBot>(*std::move(map), seed);
}

}  // namespace shooter

// Draws the arena from above.
#pragma once

#include <functional>

#include "arena/schema.h"
#include "arena/viewer/canvas.h"

namespace arena {

// The objects to draw: those of `world` that pass `includes`, with the values of `read_field`.
struct SceneLayer {
  const World& world;
  std::function<double(ObjectId, IntField)> read_field;
  std::function<bool(ObjectId)> includes = [](ObjectId) { return true; };
  PlayerIndex highlighted_player = tickwire::kNoPlayer;
};

struct Camera {
  Point center{};  // In position units.
  float pixels_per_meter = 14;
  Point window_size{};

  [[nodiscard]] Point to_screen(double x, double y) const;
  [[nodiscard]] Point to_screen(Vector2 position) const {
    return to_screen(position.x, position.y);
  }
  // Centres on the layer's highlighted player, or else on the arena.
  void follow_player(const SceneLayer& layer);
  void zoom(int wheel_steps);
};

[[nodiscard]] Color get_player_color(PlayerIndex player);

void draw_floor(Canvas& canvas, const Camera& camera, const World& world);
void draw_objects(Canvas& canvas, const Camera& camera, const SceneLayer& layer);

}  // namespace arena

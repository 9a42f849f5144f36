#include "arena/viewer/scene.h"

#include <algorithm>
#include <cmath>

#include "arena/player_input.h"

namespace arena {
namespace {

constexpr Color kOutsideColor{5, 7, 12, 255};
constexpr Color kFloorColor{15, 20, 33, 255};
constexpr Color kGridColor{27, 35, 54, 255};
constexpr Color kWallColor{71, 85, 120, 255};
constexpr Color kShadowColor{0, 0, 0, 110};
constexpr Color kRocketColor{255, 150, 60, 255};
constexpr Color kGrenadeColor{190, 220, 90, 255};
constexpr Color kBallColor{62, 92, 150, 255};
constexpr Color kDroneColor{150, 115, 225, 255};
constexpr Color kHealthColor{74, 222, 128, 255};
constexpr std::int32_t kGridSpacing = 8 * kMeter;

Point offset_point(Point point, double angle_radians, double distance) {
  return {static_cast<float>(point.x + distance * std::cos(angle_radians)),
          static_cast<float>(point.y + distance * std::sin(angle_radians))};
}

class ObjectPainter {
 public:
  ObjectPainter(Canvas& canvas, const Camera& camera, const SceneLayer& layer)
      : canvas_(canvas), camera_(camera), layer_(layer), meter_(camera.pixels_per_meter) {}

  void draw_all() {
    draw_bodies(schema_.ball, &ObjectPainter::draw_ball);
    layer_.world.for_each(schema_.pickup.type, [&](ObjectId id) {
      if (layer_.includes(id)) {
        draw_pickup(id);
      }
    });
    draw_bodies(schema_.drone, &ObjectPainter::draw_drone);
    draw_bodies(schema_.grenade, &ObjectPainter::draw_grenade);
    draw_bodies(schema_.rocket, &ObjectPainter::draw_rocket);
    draw_bodies(schema_.player, &ObjectPainter::draw_player);
  }

 private:
  struct Body {
    ObjectId id;
    Point point;
    float height_m = 0;
    double heading = 0;
  };

  void draw_bodies(const BodyType& type, void (ObjectPainter::*draw)(const Body&)) {
    layer_.world.for_each(type.type, [&](ObjectId id) {
      if (!layer_.includes(id)) {
        return;
      }
      const Point point = camera_.to_screen(layer_.read_field(id, type.position.x),
                                            layer_.read_field(id, type.position.y));
      const auto height_m = static_cast<float>(layer_.read_field(id, type.height) / kMeter);
      const float margin = 4 * meter_;
      // Projectiles continue below the floor until they expire.
      if (height_m > -0.1F && point.x > -margin && point.x < camera_.window_size.x + margin &&
          point.y > -margin && point.y < camera_.window_size.y + margin) {
        const Vector2 velocity = type.velocity.get(layer_.world, id);
        (this->*draw)({id, point, height_m, std::atan2(velocity.y, velocity.x)});
      }
    });
  }

  void draw_shadow(const Body& body, float radius) {
    const float offset = meter_ * (0.1F + 0.2F * body.height_m);
    canvas_.fill_circle({body.point.x + offset, body.point.y + offset}, radius, kShadowColor);
  }

  [[nodiscard]] Color get_projectile_color(const Body& body, Color color) const {
    const bool is_own = layer_.highlighted_player != tickwire::kNoPlayer &&
                        layer_.world.get_owner(body.id) == layer_.highlighted_player;
    const bool can_hit = body.height_m <= static_cast<float>(kPlayerHeight) / kMeter;
    return fade_color(is_own ? kAccentColor : color, can_hit ? 1 : is_own ? 0.6 : 0.35);
  }

  void draw_ball(const Body& body) {
    const float radius = meter_ * (0.22F + 0.04F * body.height_m);
    draw_shadow(body, radius);
    canvas_.fill_circle(body.point, radius, kBallColor);
  }

  void draw_drone(const Body& body) {
    canvas_.fill_triangle({offset_point(body.point, body.heading, 0.55 * meter_),
                           offset_point(body.point, body.heading + 2.5, 0.45 * meter_),
                           offset_point(body.point, body.heading - 2.5, 0.45 * meter_)},
                          fade_color(kDroneColor, 0.75));
  }

  void draw_grenade(const Body& body) {
    canvas_.fill_circle(body.point, meter_ * (0.16F + 0.012F * body.height_m),
                        get_projectile_color(body, kGrenadeColor));
  }

  void draw_rocket(const Body& body) {
    const Color color = get_projectile_color(body, kRocketColor);
    canvas_.draw_line(offset_point(body.point, body.heading, -1.3 * meter_), body.point,
                      fade_color(color, 0.55));
    canvas_.draw_glow(body.point, 0.7F * meter_, fade_color(color, 0.6));
    canvas_.fill_circle(body.point, 0.14F * meter_, color);
  }

  void draw_pickup(ObjectId id) {
    constexpr std::array<Color, 3> kColors{kHealthColor, Color{96, 165, 250, 255},
                                           Color{250, 204, 21, 255}};
    const Color color =
        kColors[static_cast<std::size_t>(layer_.world.get(id, schema_.pickup.kind)) %
                kColors.size()];
    const Point point = camera_.to_screen(schema_.pickup.position.get(layer_.world, id));
    const float arm = 0.45F * meter_;
    const float half_width = 0.14F * meter_;
    canvas_.draw_glow(point, 1.6F * meter_, fade_color(color, 0.5));
    canvas_.fill_rectangle({point.x - arm, point.y - half_width, 2 * arm, 2 * half_width}, color);
    canvas_.fill_rectangle({point.x - half_width, point.y - arm, 2 * half_width, 2 * arm}, color);
  }

  void draw_player(const Body& body) {
    const PlayerType& type = schema_.player;
    const World& world = layer_.world;
    const bool is_highlighted = world.get_owner(body.id) == layer_.highlighted_player;
    const Color color = is_highlighted ? kAccentColor : get_player_color(world.get_owner(body.id));
    const float radius = meter_ * (0.65F + 0.2F * body.height_m);
    const float health = static_cast<float>(world.get(body.id, type.health)) / kMaxHealth;
    if (health == 0) {
      canvas_.draw_ring(body.point, radius, fade_color(color, 0.4));
      return;
    }
    const double yaw = layer_.read_field(body.id, type.yaw) * kRadiansPerAngleUnit;
    draw_shadow(body, radius);
    canvas_.draw_glow(body.point, (is_highlighted ? 5 : 3) * radius, fade_color(color, 0.35));
    canvas_.fill_triangle({offset_point(body.point, yaw, 1.9 * radius),
                           offset_point(body.point, yaw + 0.9, 0.9 * radius),
                           offset_point(body.point, yaw - 0.9, 0.9 * radius)},
                          kTextColor);
    canvas_.fill_circle(body.point, radius, color);
    canvas_.fill_circle(body.point, 0.45F * radius, kFloorColor);

    const Rectangle bar{body.point.x - meter_, body.point.y - 1.5F * meter_, 2 * meter_, 3};
    canvas_.fill_rectangle(bar, kPanelColor);
    canvas_.fill_rectangle({bar.x, bar.y, bar.w * health, bar.h},
                           health > 0.35F ? kHealthColor : kWarningColor);
    if (const ObjectId row = world.get(body.id, type.score_row); world.contains(row)) {
      canvas_.draw_text({body.point.x, bar.y - kLineHeight}, world.get(row, schema_.score_row.name),
                        fade_color(color, 0.9), TextAlignment::kCenter);
    }
  }

  Canvas& canvas_;
  const Camera& camera_;
  const SceneLayer& layer_;
  const ArenaSchema& schema_ = get_schema();
  float meter_;  // In pixels.
};

}  // namespace

Point Camera::to_screen(double x, double y) const {
  const double scale = static_cast<double>(pixels_per_meter) / kMeter;
  return {static_cast<float>((x - center.x) * scale + window_size.x / 2),
          static_cast<float>((y - center.y) * scale + window_size.y / 2)};
}

void Camera::follow_player(const SceneLayer& layer) {
  const ArenaSchema& schema = get_schema();
  const ObjectId avatar = find_player_avatar(layer.world, layer.highlighted_player);
  const ObjectId focus = avatar.is_null() ? schema.match_state.get_object(layer.world) : avatar;
  const Vector2Field& position =
      avatar.is_null() ? schema.match_state.center : schema.player.position;
  center = {static_cast<float>(layer.read_field(focus, position.x)),
            static_cast<float>(layer.read_field(focus, position.y))};
}

void Camera::zoom(int wheel_steps) {
  pixels_per_meter =
      std::clamp(pixels_per_meter * std::pow(1.15F, static_cast<float>(wheel_steps)), 2.0F, 48.0F);
}

Color get_player_color(PlayerIndex player) {
  constexpr std::array<Color, 8> kColors{{{251, 113, 133, 255},
                                          {251, 191, 36, 255},
                                          {163, 230, 53, 255},
                                          {125, 175, 255, 255},
                                          {232, 121, 249, 255},
                                          {253, 164, 110, 255},
                                          {196, 181, 253, 255},
                                          {249, 168, 212, 255}}};
  return kColors[player % kColors.size()];
}

void draw_floor(Canvas& canvas, const Camera& camera, const World& world) {
  const MatchStateType& type = get_schema().match_state;
  const ObjectId state = type.get_object(world);
  const std::int32_t size = type.get_arena_size(world);
  const Point low = camera.to_screen({0, 0});
  const Point high = camera.to_screen({size, size});
  canvas.clear(kOutsideColor);
  canvas.fill_rectangle({low.x, low.y, high.x - low.x, high.y - low.y}, kFloorColor);
  for (std::int32_t offset = kGridSpacing; offset < size; offset += kGridSpacing) {
    const Point point = camera.to_screen({offset, offset});
    canvas.fill_rectangle({point.x, low.y, 1, high.y - low.y}, kGridColor);
    canvas.fill_rectangle({low.x, point.y, high.x - low.x, 1}, kGridColor);
  }
  canvas.draw_lines(std::array{low, Point{high.x, low.y}, high, Point{low.x, high.y}, low},
                    kWallColor);
  canvas.draw_ring(camera.to_screen(type.center.get(world, state)),
                   camera.pixels_per_meter * world.get(state, type.hotspot_radius) / kMeter,
                   fade_color(kWallColor, 0.7));
}

void draw_objects(Canvas& canvas, const Camera& camera, const SceneLayer& layer) {
  ObjectPainter(canvas, camera, layer).draw_all();
}

}  // namespace arena

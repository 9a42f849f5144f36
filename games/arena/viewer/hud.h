// What the viewer draws over the arena: the kill feed, effects, the scoreboard and the match clock.
#pragma once

#include <deque>
#include <string>

#include "arena/viewer/scene.h"
#include "tickwire/event.h"

namespace arena {

inline constexpr float kMargin = 12;
inline constexpr float kPadding = 10;

// Times are in seconds, on any clock that the caller keeps to.
class Hud {
 public:
  // `world` supplies the names.
  void add_event(const tickwire::Event& event, const World& world, PlayerIndex viewer, double time);
  void add_railgun_beam(Vector2 from, Vector2 to, double time);
  // Shown at the top for a few seconds.
  void show_notice(std::string text, double time);

  struct Frame {
    const World& world;
    PlayerIndex viewer = tickwire::kNoPlayer;
    int tick_rate = 0;
    double time = 0;
    bool shows_all_scores = false;
    std::string_view help_text;
  };
  void draw(Canvas& canvas, const Camera& camera, const Frame& frame);

 private:
  struct FeedEntry {
    double time = 0;
    std::string killer;
    std::string_view weapon;
    std::string victim;
    Color killer_color{};
    Color victim_color{};
  };
  // A beam if `from` and `to` differ, and otherwise a ring.
  struct Effect {
    double time = 0;
    Vector2 from;
    Vector2 to;
    Color color{};
    float radius_m = 0;
  };

  void draw_effects(Canvas& canvas, const Camera& camera, double time);
  void draw_kill_feed(Canvas& canvas, double time) const;

  std::deque<FeedEntry> kill_feed_;
  std::deque<Effect> effects_;
  std::string notice_;
  double notice_time_ = 0;
};

// Draws centred text on a panel.
void draw_banner(Canvas& canvas, float y, std::string_view text, Color color);

}  // namespace arena

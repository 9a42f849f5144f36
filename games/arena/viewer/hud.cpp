#include "arena/viewer/hud.h"

#include <fmt/core.h>

#include <algorithm>

#include "arena/scoreboard.h"

namespace arena {
namespace {

constexpr std::size_t kFeedLineCount = 7;
constexpr double kFeedSeconds = 6;
constexpr double kEffectSeconds = 0.45;
constexpr double kNoticeSeconds = 3;
constexpr std::size_t kShortScoreCount = 5;
constexpr std::size_t kScoresPerColumn = 32;

Color get_name_color(PlayerIndex player, PlayerIndex viewer) {
  return player == viewer ? kAccentColor : get_player_color(player);
}

std::string find_name(const std::vector<Score>& scores, PlayerIndex player) {
  const auto score = std::ranges::find(scores, player, &Score::player);
  return score == scores.end() ? "(left)" : score->name;
}

std::string_view get_weapon_label(std::int32_t weapon) {
  switch (static_cast<Weapon>(weapon)) {
    case Weapon::kRocket:
      return " rocket ";
    case Weapon::kGrenade:
      return " grenade ";
    default:
      return " railgun ";
  }
}

// Shows the leaders and the viewer, or everyone in columns.
void draw_scoreboard(Canvas& canvas, const Hud::Frame& frame) {
  constexpr std::string_view kFormat = "{:>3} {:<15} {:>6} {:>5} {:>6}";
  const std::string header = fmt::format(kFormat, "#", "player", "points", "kills", "deaths");
  std::vector<std::pair<std::string, Color>> lines;
  std::size_t rank = 0;
  for (const Score& score : read_scoreboard(frame.world)) {
    if (++rank <= kShortScoreCount || frame.shows_all_scores || score.player == frame.viewer) {
      const Color color = score.player == frame.viewer ? kAccentColor : kTextColor;
      lines.emplace_back(
          fmt::format(kFormat, rank, score.name, score.points, score.kills, score.deaths),
          fade_color(color, score.is_connected ? 1 : 0.4));
    }
  }
  const float width = canvas.get_text_width(header) + 2 * kPadding;
  for (std::size_t first = 0; first < lines.size(); first += kScoresPerColumn) {
    const std::size_t count = std::min(kScoresPerColumn, lines.size() - first);
    const float x = kMargin + width * first / kScoresPerColumn;
    canvas.fill_rectangle({x, kMargin, width, (count + 1) * kLineHeight + 2 * kPadding},
                          kPanelColor);
    Point position{x + kPadding, kMargin + kPadding};
    canvas.draw_text(position, header, kDimTextColor);
    for (const auto& [text, color] : std::span(lines).subspan(first, count)) {
      position.y += kLineHeight;
      canvas.draw_text(position, text, color);
    }
  }
}

void draw_match_clock(Canvas& canvas, const Hud::Frame& frame) {
  const MatchStateType& type = get_schema().match_state;
  const std::int64_t remaining_ticks =
      frame.world.get(type.get_object(frame.world), type.end_tick) -
      static_cast<std::int64_t>(frame.world.get_tick());
  const std::int64_t seconds = std::max<std::int64_t>(remaining_ticks, 0) / frame.tick_rate;
  draw_banner(canvas, kMargin, fmt::format("{}:{:02}", seconds / 60, seconds % 60), kTextColor);
}

void draw_player_status(Canvas& canvas, const Hud::Frame& frame) {
  const PlayerType& type = get_schema().player;
  const ObjectId avatar = find_player_avatar(frame.world, frame.viewer);
  if (avatar.is_null()) {
    return;
  }
  constexpr float kBarWidth = 160;
  constexpr float kLabelWidth = 90;
  const float height = 2 * kLineHeight + 2 * kPadding;
  const float top = canvas.get_size().y - kMargin - kLineHeight - kPadding - height;
  canvas.fill_rectangle({kMargin, top, kLabelWidth + kBarWidth + 2 * kPadding, height},
                        kPanelColor);
  const auto draw_bar = [&](int line, std::string_view label, IntField field, float max,
                            Color color) {
    const std::int32_t value = frame.world.get(avatar, field);
    const Point position{kMargin + kPadding, top + kPadding + line * kLineHeight};
    canvas.draw_text(position, fmt::format("{:<6} {:>3}", label, value), kTextColor);
    const Rectangle bar{position.x + kLabelWidth, position.y + 4, kBarWidth, 8};
    canvas.fill_rectangle(bar, fade_color(color, 0.2));
    canvas.fill_rectangle({bar.x, bar.y, bar.w * value / max, bar.h}, color);
  };
  draw_bar(0, "health", type.health, kMaxHealth, {74, 222, 128, 255});
  draw_bar(1, "armor", type.armor, kMaxArmor, {96, 165, 250, 255});
  if (frame.world.get(avatar, type.health) == 0) {
    draw_banner(canvas, canvas.get_size().y / 2 - 80, "Respawning", kWarningColor);
  }
}

}  // namespace

void Hud::add_event(const tickwire::Event& event, const World& world, PlayerIndex viewer,
                    double time) {
  const EventTypes& types = get_schema().event;
  if (event.type == types.announcement) {
    show_notice({reinterpret_cast<const char*>(event.payload.data()), event.payload.size()}, time);
  } else if (const auto pickup = event.read_payload<PickupEvent>();
             pickup && event.type == types.pickup) {
    effects_.push_back(
        {time, pickup->position, pickup->position, fade_color(kTextColor, 0.3), 1.2F});
  } else if (const auto kill = event.read_payload<KillEvent>(); kill && event.type == types.kill) {
    const std::vector<Score> scores = read_scoreboard(world);
    kill_feed_.push_back({.time = time,
                          .killer = find_name(scores, kill->killer),
                          .weapon = get_weapon_label(kill->weapon),
                          .victim = find_name(scores, kill->victim),
                          .killer_color = get_name_color(kill->killer, viewer),
                          .victim_color = get_name_color(kill->victim, viewer)});
    if (kill_feed_.size() > kFeedLineCount) {
      kill_feed_.pop_front();
    }
    effects_.push_back({time, kill->position, kill->position, kWarningColor, 4});
  }
}

void Hud::add_railgun_beam(Vector2 from, Vector2 to, double time) {
  effects_.push_back({time, from, to, kAccentColor});
}

void Hud::show_notice(std::string text, double time) {
  notice_ = std::move(text);
  notice_time_ = time;
}

void Hud::draw(Canvas& canvas, const Camera& camera, const Frame& frame) {
  draw_effects(canvas, camera, frame.time);
  draw_kill_feed(canvas, frame.time);
  draw_match_clock(canvas, frame);
  draw_player_status(canvas, frame);
  const Point size = canvas.get_size();
  const float bar_top = size.y - kLineHeight - kPadding;
  canvas.fill_rectangle({0, bar_top, size.x, size.y - bar_top}, kPanelColor);
  canvas.draw_text({kMargin, bar_top + kPadding / 2 + 1}, frame.help_text, kDimTextColor);
  draw_scoreboard(canvas, frame);
  if (!notice_.empty() && frame.time - notice_time_ < kNoticeSeconds) {
    draw_banner(canvas, 2 * kMargin + kLineHeight + kPadding, notice_, kAccentColor);
  }
}

void Hud::draw_effects(Canvas& canvas, const Camera& camera, double time) {
  std::erase_if(effects_,
                [&](const Effect& effect) { return time - effect.time > kEffectSeconds; });
  for (const Effect& effect : effects_) {
    const auto progress = static_cast<float>(std::max(time - effect.time, 0.0) / kEffectSeconds);
    const Color color = fade_color(effect.color, 1 - progress);
    const Point from = camera.to_screen(effect.from);
    if (effect.from != effect.to) {
      canvas.draw_line(from, camera.to_screen(effect.to), color);
      continue;
    }
    const float radius = effect.radius_m * camera.pixels_per_meter;
    canvas.draw_glow(from, radius, color);
    canvas.draw_ring(from, radius * (0.3F + 0.7F * progress), color);
  }
}

void Hud::draw_kill_feed(Canvas& canvas, double time) const {
  float y = kMargin;
  for (const FeedEntry& entry : kill_feed_) {
    if (time - entry.time > kFeedSeconds) {
      continue;
    }
    const std::array<std::pair<std::string_view, Color>, 3> parts{
        {{entry.killer, entry.killer_color},
         {entry.weapon, kDimTextColor},
         {entry.victim, entry.victim_color}}};
    const float width = canvas.get_text_width(entry.killer + entry.victim) +
                        canvas.get_text_width(entry.weapon) + 2 * kPadding;
    float x = canvas.get_size().x - kMargin - width;
    canvas.fill_rectangle({x, y, width, kLineHeight + 2}, kPanelColor);
    for (const auto& [text, color] : parts) {
      canvas.draw_text({x + kPadding, y + 2}, text, color);
      x += canvas.get_text_width(text);
    }
    y += kLineHeight + 4;
  }
}

void draw_banner(Canvas& canvas, float y, std::string_view text, Color color) {
  const float center = canvas.get_size().x / 2;
  const float half_width = canvas.get_text_width(text) / 2 + kPadding;
  canvas.fill_rectangle({center - half_width, y, 2 * half_width, kLineHeight + kPadding},
                        kPanelColor);
  canvas.draw_text({center, y + kPadding / 2 + 1}, text, color, TextAlignment::kCenter);
}

}  // namespace arena

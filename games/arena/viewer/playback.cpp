#include "arena/viewer/playback.h"

#include <fmt/core.h>

#include <algorithm>

#include "arena/viewer/hud.h"
#include "tickwire/render_frame.h"

namespace arena {
namespace {

using tickwire::Status;
using tickwire::Tick;

constexpr double kSeekSeconds = 5;
constexpr double kMaxFrameSeconds = 0.1;

class Playback {
 public:
  Playback(Canvas& canvas, tickwire::Replay& replay)
      : canvas_(canvas),
        replay_(replay),
        tick_rate_(replay.get_info().match.tick_rate),
        previous_world_(replay.get_world()) {}

  Status run() {
    std::uint64_t last_time_ms = SDL_GetTicks64();
    while (handle_window_events() && status_.is_ok()) {
      const std::uint64_t time_ms = SDL_GetTicks64();
      const double elapsed =
          static_cast<double>(time_ms - std::exchange(last_time_ms, time_ms)) / 1000;
      advance_by(is_paused_ ? 0 : std::min(elapsed, kMaxFrameSeconds) * speed_ * tick_rate_);
      draw_frame();
      canvas_.present();
    }
    return status_;
  }

 private:
  [[nodiscard]] Tick get_tick() const { return replay_.get_world().get_tick(); }
  [[nodiscard]] double get_seconds() const {
    return (static_cast<double>(get_tick()) + fraction_) / tick_rate_;
  }

  // Returns false once the user has closed the window.
  bool handle_window_events() {
    for (SDL_Event event; SDL_PollEvent(&event) != 0;) {
      const SDL_Keycode key = event.type == SDL_KEYDOWN ? event.key.keysym.sym : SDLK_UNKNOWN;
      if (event.type == SDL_QUIT || key == SDLK_ESCAPE) {
        return false;
      }
      if (event.type == SDL_MOUSEWHEEL) {
        camera_.zoom(event.wheel.y);
      }
      handle_key(key);
    }
    return true;
  }

  void handle_key(SDL_Keycode key) {
    switch (key) {
      case SDLK_SPACE:
        is_paused_ = !is_paused_;
        break;
      case SDLK_LEFT:
      case SDLK_RIGHT:
        seek_by((key == SDLK_LEFT ? -kSeekSeconds : kSeekSeconds) * tick_rate_);
        break;
      case SDLK_COMMA:
      case SDLK_PERIOD:
        is_paused_ = true;
        key == SDLK_COMMA ? seek_by(-1) : advance_by(2 - fraction_);
        break;
      case SDLK_DOWN:
      case SDLK_UP:
        speed_ = std::clamp(speed_ * (key == SDLK_UP ? 2 : 0.5), 0.125, 8.0);
        break;
      case SDLK_n:
        follow_next_player();
        break;
      default:
        break;
    }
  }

  void advance_by(double tick_count) {
    fraction_ += tick_count;
    for (; fraction_ > 1 && !replay_.is_at_end() && status_.is_ok(); fraction_ -= 1) {
      previous_world_ = replay_.get_world();
      status_ = replay_.advance();
      for (const tickwire::ReplayEvent& entry : replay_.list_events()) {
        hud_.add_event(entry.event, replay_.get_world(), followed_player_,
                       static_cast<double>(get_tick()) / tick_rate_);
      }
    }
    fraction_ = std::min(fraction_, 1.0);
  }

  void seek_by(double tick_count) {
    const tickwire::ReplayInfo& info = replay_.get_info();
    const Status status = replay_.seek(static_cast<Tick>(
        std::clamp(static_cast<double>(get_tick()) + tick_count,
                   static_cast<double>(info.first_tick), static_cast<double>(info.last_tick))));
    previous_world_ = replay_.get_world();
    hud_ = {};
    hud_.show_notice(status.get_message(), get_seconds());
  }

  // After the last player, the camera returns to the centre.
  void follow_next_player() {
    const World& world = replay_.get_world();
    do {
      ++followed_player_;  // kNoPlayer wraps around to 0.
      if (followed_player_ == replay_.get_info().match.player_capacity) {
        followed_player_ = tickwire::kNoPlayer;
      }
    } while (followed_player_ != tickwire::kNoPlayer &&
             find_player_avatar(world, followed_player_).is_null());
  }

  void draw_frame() {
    const World& world = replay_.get_world();
    const tickwire::RenderFrame frame{previous_world_, world, static_cast<float>(fraction_)};
    const SceneLayer layer{
        .world = world,
        .read_field = [&](ObjectId id, IntField field) { return frame.blend(id, field); },
        .highlighted_player = followed_player_};
    camera_.window_size = canvas_.get_size();
    camera_.follow_player(layer);
    draw_floor(canvas_, camera_, world);
    draw_objects(canvas_, camera_, layer);
    const std::string help_text = fmt::format(
        "tick {} of {}, {}   |   Space pause   Left/Right 5 s   ,/. one tick   Up/Down speed   "
        "N next player   Tab scores   wheel zoom   Esc quit",
        get_tick(), replay_.get_info().last_tick,
        is_paused_ ? "paused" : fmt::format("{}x", speed_));
    hud_.draw(canvas_, camera_,
              {.world = world,
               .viewer = followed_player_,
               .tick_rate = tick_rate_,
               .time = get_seconds(),
               .shows_all_scores = SDL_GetKeyboardState(nullptr)[SDL_SCANCODE_TAB] != 0,
               .help_text = help_text});
  }

  Canvas& canvas_;
  tickwire::Replay& replay_;
  int tick_rate_;
  World previous_world_;
  double fraction_ = 1;  // From `previous_world_` to the replay's.
  double speed_ = 1;
  bool is_paused_ = false;
  PlayerIndex followed_player_ = tickwire::kNoPlayer;
  Camera camera_;
  Hud hud_;
  Status status_;
};

}  // namespace

Status run_playback(Canvas& canvas, tickwire::Replay& replay) {
  return Playback(canvas, replay).run();
}

}  // namespace arena

#include "arena/viewer/live_session.h"

#include <fmt/core.h>

#include "arena/bot.h"
#include "arena/player_input.h"
#include "arena/viewer/hud.h"
#include "arena/viewer/net_graph.h"
#include "tickwire/udp_client.h"

namespace arena {
namespace {

using tickwire::Client;
using tickwire::Status;
using tickwire::TimePoint;

class LiveSession final : private tickwire::ClientListener {
 public:
  LiveSession(Canvas& canvas, const LiveOptions& options) : canvas_(canvas), options_(options) {}

  Status run() {
    auto connection = tickwire::UdpClient::connect(
        {.schema = get_schema().schema,
         .predict_input = [this](tickwire::InputContext& context) { predict_input(context); },
         .listener = this,
         .event_timing = tickwire::EventTiming::kAfterRender},
        options_.token, options_.added_link);
    if (!connection.is_ok()) {
      return connection.get_status();
    }
    Client& client = connection->get_client();
    while (handle_window_events()) {
      now_ = connection->receive();
      while (client.is_input_due(now_) && client.submit_input(read_controls(), now_).is_ok()) {
      }
      connection->send();
      now_ = connection->receive();
      draw_frame(client);
      canvas_.present();
      const tickwire::DisconnectReason reason = client.get_disconnect_reason();
      if (reason != tickwire::DisconnectReason::kNone &&
          reason != tickwire::DisconnectReason::kMatchEnded) {
        return {tickwire::StatusCode::kUnavailable, std::string(describe_reason(reason))};
      }
    }
    return {};
  }

 private:
  [[nodiscard]] double get_seconds() const {
    return std::chrono::duration<double>(now_.time_since_epoch()).count();
  }

  void handle_primary_change(tickwire::Term term) override {
    hud_.show_notice(fmt::format("The match has a new primary, in term {}", term), get_seconds());
  }

  // Effects start only at the first prediction of an input, not each time that it is reapplied.
  void predict_input(tickwire::InputContext& context) {
    if (apply_player_input(context) == Weapon::kRailgun &&
        context.mode == tickwire::InputMode::kPrediction) {
      const Muzzle muzzle =
          get_muzzle(context.world, context.world.get_viewer(context.player).avatar);
      hud_.add_railgun_beam(muzzle.position,
                            muzzle.position + make_polar_vector(muzzle.yaw, kRailgunRange),
                            get_seconds());
    }
  }

  // Returns false once the player has closed the window.
  bool handle_window_events() {
    for (SDL_Event event; SDL_PollEvent(&event) != 0;) {
      const SDL_Scancode key = event.type == SDL_KEYDOWN && event.key.repeat == 0
                                   ? event.key.keysym.scancode
                                   : SDL_SCANCODE_UNKNOWN;
      if (event.type == SDL_QUIT || key == SDL_SCANCODE_ESCAPE) {
        return false;
      }
      if (event.type == SDL_MOUSEWHEEL) {
        camera_.zoom(event.wheel.y);
      } else if (event.type == SDL_MOUSEBUTTONDOWN) {
        clicked_buttons_ |= SDL_BUTTON(event.button.button);
      } else if (key == SDL_SCANCODE_K && options_.kill_primary) {
        const Status status = options_.kill_primary();
        hud_.show_notice(status.is_ok() ? "Killed the primary" : status.get_message(),
                         get_seconds());
      }
    }
    return true;
  }

  static bool is_pressed(SDL_Scancode key) { return SDL_GetKeyboardState(nullptr)[key] != 0; }

  tickwire::Input read_controls() {
    const InputFields& fields = get_schema().input;
    const auto get_axis = [](SDL_Scancode negative, SDL_Scancode positive) {
      return static_cast<int>(is_pressed(positive)) - static_cast<int>(is_pressed(negative));
    };
    const Vector2 move{get_axis(SDL_SCANCODE_A, SDL_SCANCODE_D),
                       get_axis(SDL_SCANCODE_W, SDL_SCANCODE_S)};
    Vector2 mouse;
    // A click that began and ended between two inputs still fires.
    const std::uint32_t buttons =
        SDL_GetMouseState(&mouse.x, &mouse.y) | std::exchange(clicked_buttons_, 0);
    const Vector2 center{static_cast<int>(camera_.window_size.x / 2),
                         static_cast<int>(camera_.window_size.y / 2)};
    Weapon weapon = Weapon::kNone;
    if ((buttons & SDL_BUTTON_RMASK) != 0) {
      weapon = Weapon::kRailgun;
    } else if ((buttons & SDL_BUTTON_LMASK) != 0) {
      weapon = Weapon::kRocket;
    } else if (is_pressed(SDL_SCANCODE_G)) {
      weapon = Weapon::kGrenade;
    }
    tickwire::Input input;
    input.set(fields.move_direction, move == Vector2{} ? kNoDirection : compute_angle(move) / 256);
    input.set(fields.yaw, compute_angle(mouse - center));
    input.set(fields.jump, is_pressed(SDL_SCANCODE_SPACE) ? 1 : 0);
    input.set(fields.weapon, static_cast<std::int32_t>(weapon));
    return input;
  }

  void draw_frame(Client& client) {
    camera_.window_size = canvas_.get_size();
    const std::optional<tickwire::RenderFrame> frame = client.interpolate(now_);
    if (!frame) {
      canvas_.clear({5, 7, 12, 255});
      draw_banner(canvas_, camera_.window_size.y / 2, "Connecting", kTextColor);
      return;
    }
    const tickwire::SessionInfo& session = client.get_session();
    while (const std::optional<tickwire::Event> event = client.poll_event()) {
      hud_.add_event(*event, frame->to, session.player, get_seconds());
    }
    draw_world(client, *frame);
    const bool is_over = client.get_state() == tickwire::ConnectionState::kDisconnected;
    if (is_over) {
      hud_.show_notice("The match has ended", get_seconds());
    } else {
      net_graph_.add_sample(client.get_stats(now_), get_seconds());
    }
    const std::string help_text = fmt::format(
        "{}Tab scores   wheel zoom   {}Esc quit",
        session.is_spectator ? ""
                             : "WASD run   Space jump   left click rocket   right click railgun   "
                               "G grenade   ",
        options_.kill_primary ? "K kill the primary   " : "");
    hud_.draw(canvas_, camera_,
              {.world = client.get_view(),
               .viewer = session.player,
               .tick_rate = session.tick_rate,
               .time = get_seconds(),
               .shows_all_scores = is_over || is_pressed(SDL_SCANCODE_TAB),
               .help_text = help_text});
    net_graph_.draw(canvas_);
  }

  // The player's own avatar and projectiles come from the prediction, all else is interpolated.
  void draw_world(const Client& client, const tickwire::RenderFrame& frame) {
    const World& predicted = client.get_predicted_world();
    const PlayerIndex player = client.get_session().player;
    const SceneLayer own_layer{
        .world = predicted,
        .read_field = [&](ObjectId id,
                          IntField field) { return client.get_smoothed(id, field, now_); },
        .includes = [&](ObjectId id) { return predicted.get_owner(id) == player; },
        .highlighted_player = player};
    camera_.follow_player(own_layer);
    draw_floor(canvas_, camera_, frame.to);
    draw_objects(canvas_, camera_,
                 {.world = frame.to,
                  .read_field = [&](ObjectId id, IntField field) { return frame.blend(id, field); },
                  .includes = [&](ObjectId id) { return frame.to.get_owner(id) != player; }});
    draw_objects(canvas_, camera_, own_layer);
  }

  Canvas& canvas_;
  const LiveOptions& options_;
  Camera camera_;
  Hud hud_;
  NetGraph net_graph_;
  TimePoint now_;
  std::uint32_t clicked_buttons_ = 0;
};

}  // namespace

Status run_live_session(Canvas& canvas, const LiveOptions& options) {
  return LiveSession(canvas, options).run();
}

}  // namespace arena

#include "arena/game.h"

#include <algorithm>
#include <charconv>
#include <cstring>

#include "arena/ambient_objects.h"
#include "arena/combat.h"
#include "arena/event_budget.h"
#include "arena/physics.h"
#include "arena/pickups.h"
#include "arena/player_input.h"
#include "arena/projectiles.h"
#include "arena/scoreboard.h"

namespace arena {
namespace {

using tickwire::Status;
using tickwire::TickContext;

constexpr std::int32_t kMaxRemainingSeconds = 86400;

class ArenaGame final : public tickwire::Game {
 public:
  explicit ArenaGame(const tickwire::MatchInfo& info)
      : settings_(read_settings(info.parameters)),
        tick_rate_(info.tick_rate),
        player_ids_(info.player_capacity) {}

  void start(TickContext& context) override {
    const TickState tick = make_tick_state(context);
    const MatchStateType& type = tick.schema.match_state;
    const ObjectId state = tick.world.spawn(type.type);
    type.center.set(tick.world, state, {settings_.arena_size / 2, settings_.arena_size / 2});
    tick.world.set(state, type.hotspot_radius, settings_.hotspot_radius);
    tick.world.set(state, type.end_tick, tick.to_ticks(settings_.match_duration_s));
    populate_projectiles(tick);
    populate_ambient_objects(tick);
    populate_pickups(tick);
  }

  void handle_join(TickContext& context, const tickwire::JoinInfo& join) override {
    const TickState tick = make_tick_state(context);
    const ArenaSchema& schema = tick.schema;
    World& world = tick.world;
    if (join.is_spectator) {
      world.set_viewer(join.player, {.avatar = schema.match_state.get_object(world)});
      return;
    }
    player_ids_[join.player] = {};
    join.player_id.copy(player_ids_[join.player].data(), tickwire::kMaxIdentifierBytes);
    const std::string_view name = join.player_data.empty() ? join.player_id : join.player_data;
    const ObjectId row = world.spawn(schema.score_row.type);
    world.set_owner(row, join.player);
    world.set(row, schema.score_row.name, name.substr(0, kMaxNameBytes));
    world.set(row, schema.score_row.is_connected, 1);
    const ObjectId avatar = world.spawn(schema.player.type);
    world.set_owner(avatar, join.player);
    world.set(avatar, schema.player.score_row, row);
    world.set_viewer(join.player, {.avatar = avatar});
    spawn_player(tick, avatar);
  }

  void handle_disconnect(TickContext& context, PlayerIndex player) override {
    set_connected(context.get_world(), player, false);
  }

  void handle_reconnect(TickContext& context, PlayerIndex player) override {
    set_connected(context.get_world(), player, true);
  }

  void handle_leave(TickContext& context, PlayerIndex player,
                    tickwire::LeaveReason /*reason*/) override {
    World& world = context.get_world();
    if (!is_spectator(player)) {
      world.despawn(get_score_row(world, player));
      world.despawn(world.get_viewer(player).avatar);
    }
    world.set_viewer(player, {});
  }

  // A tick without an input leaves the player where it is, so that the client's prediction holds
  // however late its inputs arrive.
  void apply_input(TickContext& context, tickwire::InputContext& input) override {
    if (apply_player_input(input) == Weapon::kRailgun) {
      fire_railgun(make_tick_state(context), input);
    }
  }

  // Accepts "say TEXT" and "end_in SECONDS", and ignores anything else.
  void handle_backend_command(TickContext& context, std::string_view command) override {
    const TickState tick = make_tick_state(context);
    const std::size_t separator = command.find(' ');
    if (separator == std::string_view::npos) {
      return;
    }
    const std::string_view verb = command.substr(0, separator);
    const std::string_view argument = command.substr(separator + 1, tickwire::kMaxEventBytes);
    if (verb == "say") {
      context.emit_event(tick.schema.event.announcement, std::as_bytes(std::span(argument)), {});
    } else if (verb == "end_in") {
      set_remaining_time(tick, argument);
    }
  }

  void handle_end_request(TickContext& context) override {
    context.finish(format_result(context.get_world()));
  }

  void step(TickContext& context) override {
    const TickState tick = make_tick_state(context);
    EventBudget(tick).refill();
    respawn_due_players(tick);
    steer_drones(tick);
    move_bodies(tick);
    bounce_balls(tick);
    const PlayerGrid grid(tick.world);
    // Pickups come first: the grid does not learn of the kills that projectiles cause.
    update_pickups(tick, grid);
    update_projectiles(tick, grid);
    const MatchStateType& state = tick.schema.match_state;
    if (tick.get_tick() >= tick.world.get(state.get_object(tick.world), state.end_tick)) {
      context.finish(format_result(tick.world));
    }
  }

  void save(tickwire::Bytes& output) const override {
    for (const tickwire::ByteSpan part :
         {std::as_bytes(std::span(player_ids_)), std::as_bytes(std::span(fractions_))}) {
      output.insert(output.end(), part.begin(), part.end());
    }
  }

  Status load(tickwire::ByteSpan saved) override {
    const std::span<std::byte> id_bytes = std::as_writable_bytes(std::span(player_ids_));
    if (saved.size() < id_bytes.size() || (saved.size() - id_bytes.size()) % sizeof(float) != 0) {
      return {tickwire::StatusCode::kDataLoss,
              "the arena's saved state has an invalid size: " + std::to_string(saved.size())};
    }
    fractions_.resize((saved.size() - id_bytes.size()) / sizeof(float));
    std::ranges::copy(saved.first(id_bytes.size()), id_bytes.begin());
    std::ranges::copy(saved.subspan(id_bytes.size()),
                      std::as_writable_bytes(std::span(fractions_)).begin());
    return {};
  }

 private:
  using PlayerId = std::array<char, tickwire::kMaxIdentifierBytes>;  // Padded with zeros.

  static ObjectId get_score_row(const World& world, PlayerIndex player) {
    return world.get(world.get_viewer(player).avatar, get_schema().player.score_row);
  }

  static void set_remaining_time(const TickState& tick, std::string_view text) {
    std::int32_t seconds = -1;
    if (std::from_chars(text.begin(), text.end(), seconds).ptr == text.end() && seconds >= 0 &&
        seconds <= kMaxRemainingSeconds) {
      const MatchStateType& state = tick.schema.match_state;
      tick.world.set(state.get_object(tick.world), state.end_tick,
                     tick.get_tick() + tick.to_ticks(seconds));
    }
  }

  [[nodiscard]] TickState make_tick_state(TickContext& context) const {
    return {.context = context, .settings = settings_, .tick_rate = tick_rate_};
  }

  [[nodiscard]] bool is_spectator(PlayerIndex player) const { return player >= player_ids_.size(); }

  void set_connected(World& world, PlayerIndex player, bool is_connected) const {
    if (!is_spectator(player)) {
      world.set(get_score_row(world, player), get_schema().score_row.is_connected,
                is_connected ? 1 : 0);
    }
  }

  void move_bodies(const TickState& tick) {
    const ArenaSchema& schema = tick.schema;
    const std::array<const BodyType*, 4> types{&schema.rocket, &schema.grenade, &schema.ball,
                                               &schema.drone};
    for (const BodyType* type : types) {
      if (settings_.uses_float_physics) {
        fractions_.resize(tick.world.get_words().size());
        integrate_with_drag(tick.world, *type, fractions_);
      } else {
        integrate_exactly(tick.world, *type);
      }
    }
  }

  // Player ids have no character that JSON would need to escape.
  [[nodiscard]] std::string format_result(const World& world) const {
    std::string rows;
    for (const Score& score : read_scoreboard(world)) {
      const PlayerId& id = player_ids_[score.player];
      rows += rows.empty() ? R"({"player_id":")" : R"(,{"player_id":")";
      rows.append(id.begin(), std::ranges::find(id, '\0'));
      rows += R"(","points":)" + std::to_string(score.points) + R"(,"kills":)" +
              std::to_string(score.kills) + R"(,"deaths":)" + std::to_string(score.deaths) + "}";
    }
    return R"({"ranking":[)" + rows + "]}";
  }

  Settings settings_;
  int tick_rate_;
  // The state outside the World, which `save` and `load` cover.
  std::vector<PlayerId> player_ids_;
  std::vector<float> fractions_;
};

tickwire::MatchSetup create_match(const tickwire::MatchInfo& info) {
  const ArenaSchema& schema = get_schema();
  const Settings settings = read_settings(info.parameters);
  tickwire::MatchSetup setup{
      .game = std::make_unique<ArenaGame>(info),
      .capacities = {{schema.player.type, info.player_capacity},
                     {schema.score_row.type, info.player_capacity},
                     {schema.rocket.type, settings.rocket_count + kSpareProjectileCapacity},
                     {schema.grenade.type, settings.grenade_count + kSpareProjectileCapacity},
                     {schema.ball.type, std::max<std::size_t>(settings.ball_count, 1)},
                     {schema.drone.type, std::max<std::size_t>(settings.drone_count, 1)},
                     {schema.pickup.type, std::max<std::size_t>(settings.pickup_count, 1)}},
      .is_deterministic = info.parameters.get_bool("declares_determinism")};
  if (info.parameters.get_string("relevance") == "nearby") {
    setup.relevance =
        tickwire::make_radius_rule(info.parameters.get_number("relevance_radius_m") * kMeter);
  }
  return setup;
}

}  // namespace

tickwire::GameDefinition make_game_definition() {
  return {.name = "arena",
          .build = "arena-1",
          .schema = get_schema().schema,
          .parameters = get_parameter_specs(),
          .create_match = create_match};
}

}  // namespace arena

#include "match/simulation.h"

#include <algorithm>

#include "common/error.h"
#include "match/crash_key.h"
#include "match/event_types.h"
#include "match/game_restore.h"
#include "world/spawn_keys.h"
#include "world/world_access.h"
#include "world/wrapped_fields.h"

namespace tickwire {
namespace {

// For the output of Game::save. All matches of a thread share it, so it stays in the cache.
thread_local Bytes saved_bytes;

ViewerMask select_group_members(const World& world, GroupId group) {
  ViewerMask members{};
  for (std::size_t viewer = 0; viewer < world.get_layout().viewer_capacity; ++viewer) {
    if (group != kNoGroup && world.get_viewer(static_cast<PlayerIndex>(viewer)).group == group) {
      add_viewer(members, viewer);
    }
  }
  return members;
}

// The seat's next holder must not inherit the followers.
void release_viewer(World& world, PlayerIndex player) {
  for (Viewer& viewer : WorldAccess::get_viewers(world)) {
    if (viewer.get_followed_player() == player) {
      viewer = {.group = viewer.group};
    }
  }
  world.set_viewer(player, {});
}

}  // namespace

Simulation::Simulation(MatchState& state, MatchSetup setup)
    : state_(state),
      layout_(state.world.share_layout()),
      setup_(std::move(setup)),
      game_status_(setup_.game ? GameStatus::kUnused : GameStatus::kOutdated),
      log_(state.header.spec.tick_rate) {}

Status Simulation::start_game() {
  outputs_.first_event = state_.events.get_next_sequence();
  setup_.game->start(*this);
  // A game may assign a copy of the initial world of another match.
  WorldAccess::adopt_equal_layout(state_.world, layout_);
  verify_world();
  if (outputs_.is_last) {
    record_error("the game called finish in Game::start");
  }
  TICKWIRE_RETURN_IF_ERROR(error_);
  state_.seal_world();
  outputs_.state_change.random_state = state_.random.get_state();
  game_status_ = GameStatus::kCurrent;
  return {};
}

Status Simulation::restore_game(bool requires_equal_bytes) {
  game_status_ = GameStatus::kCurrent;
  if (!state_.levels.current.is_null()) {
    TICKWIRE_RETURN_IF_ERROR(level_cache_.install_level(setup_, state_.levels.current));
  }
  return restore_game_instance(*setup_.game, state_.world, state_.private_state.get_bytes(),
                               requires_equal_bytes);
}

Bytes& Simulation::save_game() const {
  saved_bytes.clear();
  setup_.game->save(saved_bytes);
  return saved_bytes;
}

MatchSetup Simulation::replace_game(MatchSetup setup) {
  game_status_ = setup.game ? GameStatus::kUnused : GameStatus::kOutdated;
  return std::exchange(setup_, std::move(setup));
}

void Simulation::set_outdated() {
  if (game_status_ == GameStatus::kCurrent) {
    game_status_ = GameStatus::kOutdated;
  }
}

Status Simulation::run_tick(Frame& frame, bool is_primary) {
  begin_tick(frame, is_primary);
  if (frame.level_outcome && !state_.levels.requested.is_null()) {
    TICKWIRE_RETURN_IF_ERROR(finish_level_request(*frame.level_outcome));
  }
  for (auto change = frame.seat_changes.begin(); change != frame.seat_changes.end();) {
    change = apply_seat_change(*change) ? change + 1 : frame.seat_changes.erase(change);
  }
  state_.remove_unseated_inputs(frame);
  return complete_tick(frame);
}

void Simulation::begin_tick(const Frame& frame, bool is_primary) {
  game_status_ = GameStatus::kOutdated;
  WorldAccess::set_tick(state_.world, frame.tick);
  is_catching_up_ = frame.is_catching_up;
  is_in_backend_command_ = false;
  is_primary_ = is_primary;
  round_trips_ = frame.round_trips;
  read_round_trips_ = {};
  inputs_with_entered_objects_.clear();
  outputs_.reset(frame.tick, frame.term);
  outputs_.first_event = frame.first_event;
  kicked_players_.clear();
  state_.ai_requests.clear();
  error_ = {};
}

Status Simulation::finish_level_request(const LevelOutcome& outcome) {
  const LevelId level = state_.levels.finish_request(outcome);
  level_cache_.retain_levels(state_.levels);
  if (outcome.empty()) {
    TICKWIRE_RETURN_IF_ERROR(level_cache_.install_level(setup_, level));
  }
  setup_.game->handle_level_load(
      *this, level.name, outcome.empty() ? Status() : Status(StatusCode::kInternal, outcome));
  return {};
}

bool Simulation::apply_seat_change(const SeatChange& change) {
  const auto event_count = static_cast<std::uint32_t>(outputs_.events.size());
  if (!change_seat(change)) {
    return false;
  }
  outputs_.state_change.prior_event_counts.push_back(event_count);
  return true;
}

bool Simulation::change_seat(const SeatChange& change) {
  const PlayerIndex player = change.player;
  const bool was_disconnected = state_.seats.is_occupied(player) &&
                                state_.seats.get_seat(player).state == SeatState::kDisconnected;
  if (!state_.seats.apply_change(change, {outputs_.term, state_.world.get_tick()},
                                 outputs_.first_event + outputs_.events.size())) {
    return false;
  }
  Game& game = *setup_.game;
  switch (change.kind) {
    case SeatChange::Kind::kJoin:
    case SeatChange::Kind::kAiJoin:
      // A kick of the seat's previous holder must not hit the new one.
      std::erase(kicked_players_, player);
      emit_seat_event(kJoinEventType, change);
      set_executing_player(player);
      game.handle_join(*this, {player, change.player_id, change.player_data,
                               state_.seats.is_spectator(player), is_ai_player(player)});
      set_executing_player(kNoPlayer);
      // Not earlier, because the first call of a tick must see the world that the last tick left.
      expire_spawn_keys(state_.world, player, /*sequence=*/0);
      break;
    case SeatChange::Kind::kRejoin:
    case SeatChange::Kind::kReconnect:
      // The game sees the replacement of a live session as a disconnect and a reconnect.
      if (!was_disconnected) {
        game.handle_disconnect(*this, player);
      }
      game.handle_reconnect(*this, player);
      break;
    case SeatChange::Kind::kDisconnect:
      game.handle_disconnect(*this, player);
      break;
    case SeatChange::Kind::kLeave:
      game.handle_leave(*this, player, change.leave_reason);
      release_viewer(state_.world, player);
      emit_seat_event(kLeaveEventType, change);
      break;
  }
  return true;
}

void Simulation::emit_seat_event(EventType type, const SeatChange& change) {
  if (!state_.header.spec.has_seat_events) {
    return;
  }
  if (outputs_.events.size() >= kMaxEventsPerTick) {
    record_error(fmt::format("the game and the seat changes emitted more than {} events",
                             kMaxEventsPerTick));
    return;
  }
  const SeatTable& seats = state_.seats;
  append_event(type,
               encode_seat_event(change, seats.get_seat(change.player).player_id,
                                 seats.is_spectator(change.player)),
               Audience::of_player(kNoPlayer));
}

Status Simulation::complete_tick(const Frame& frame) {
  for (const std::string& command : frame.backend_commands) {
    outputs_.command_receipts.emplace_back();
    is_in_backend_command_ = true;
    set_executing_player(make_crash_key(CrashSite::kRequest, command));
    run_backend_command(command);
    set_executing_player(kNoPlayer);
    is_in_backend_command_ = false;
  }
  run_inputs(frame.inputs);
  TICKWIRE_RETURN_IF_ERROR(error_);
  setup_.game->step(*this);
  // After `step`, so that the result includes the inputs and events of the last tick.
  if (frame.has_end_request && !outputs_.is_last) {
    set_executing_player(make_crash_key(CrashSite::kRequest, kEndRequestName));
    setup_.game->handle_end_request(*this);
    set_executing_player(kNoPlayer);
  }
  while (!kicked_players_.empty()) {
    const PlayerIndex player = kicked_players_.front();
    kicked_players_.erase(kicked_players_.begin());
    if (change_seat(make_kick(player))) {
      outputs_.state_change.kicked_players.push_back(player);
    }
  }
  verify_world();
  TICKWIRE_RETURN_IF_ERROR(error_);
  outputs_.is_last |= frame.has_end_request;
  outputs_.state_change.random_state = state_.random.get_state();
  state_.seal_world();
  return {};
}

void Simulation::finish_tick() {
  game_status_ = GameStatus::kCurrent;
  log_.finish_tick(outputs_.tick, outputs_.is_last);
}

void Simulation::run_backend_command(std::string_view command) {
  if (!state_.header.spec.allows_fault_injection ||
      !fault_command_handlers.load()->run_backend_command(*this, command)) {
    setup_.game->handle_backend_command(*this, command);
  }
}

void Simulation::run_inputs(std::span<const FrameInput> inputs) {
  const std::size_t player_capacity = state_.header.spec.player_capacity;
  for (PlayerIndex player = 0; (player < player_capacity || !inputs.empty()) &&
                               player < state_.seats.get_seats().size() && error_.is_ok();
       ++player) {
    bool has_input = false;
    for (; !inputs.empty() && inputs.front().player == player && error_.is_ok();
         inputs = inputs.subspan(1)) {
      if (!inputs.front().command && std::exchange(has_input, true)) {
        wrap_predicted_fields(state_.world);
      }
      run_input(inputs.front());
    }
    if (!has_input && player < player_capacity &&
        (state_.seats.get_seat(player).state == SeatState::kConnected || is_ai_player(player))) {
      setup_.game->handle_missing_input(*this, player);
    }
  }
  if (!inputs.empty()) {
    record_error(fmt::format("the input of player {} is out of order", inputs.front().player));
  }
}

void Simulation::run_input(const FrameInput& entry) {
  const Seat& seat = state_.seats.get_seat(entry.player);
  if (seat.state == SeatState::kFree || entry.sequence != seat.next_input_sequence) {
    record_error(fmt::format("player {} has input sequence {}, but its seat expects {}",
                             entry.player, entry.sequence, seat.next_input_sequence));
    return;
  }
  state_.seats.advance_input_sequence(entry.player);
  set_executing_player(entry.player);
  if (!entry.command) {
    if (!state_.seats.is_spectator(entry.player)) {
      InputContext context{
          .world = state_.world,
          .player = entry.player,
          .input = entry.input,
          .sequence = entry.sequence,
          .mode = InputMode::kServer,
          .tick_rate = state_.header.spec.tick_rate,
          .view_time = entry.view_time,
          .age_ticks = static_cast<int>(state_.world.get_tick() - entry.view_time.to_tick)};
      context.view_time.viewer = entry.player;
      if (!entry.entered_indices.empty()) {
        inputs_with_entered_objects_.push_back(&entry);
      }
      setup_.game->apply_input(*this, context);
    }
  } else if (state_.header.spec.allows_fault_injection &&
             fault_command_handlers.load()->run_player_command(*this,
                                                               to_string_view(*entry.command))) {
    return;
  } else {
    setup_.game->handle_player_command(*this, entry.player, *entry.command);
  }
  set_executing_player(kNoPlayer);
  expire_spawn_keys(state_.world, entry.player, entry.sequence);
}

std::optional<std::chrono::milliseconds> Simulation::get_round_trip_time(PlayerIndex player) {
  const auto entry = std::ranges::lower_bound(round_trips_, player, {}, &FrameRoundTrip::player);
  if (entry == round_trips_.end() || entry->player != player) {
    return std::nullopt;
  }
  add_viewer(read_round_trips_, player);
  return std::chrono::milliseconds(entry->milliseconds);
}

void Simulation::log(LogLevel level, std::string_view message) {
  if (is_primary_) {
    log_.write_message(level, state_.world.get_tick(), message);
  }
}

void Simulation::emit_event(EventType type, ByteSpan payload, Audience audience) {
  const auto& names = state_.world.get_schema().get_event_names();
  if (type.index >= names.size()) {
    record_error(fmt::format("the game emitted the undeclared event type {}", type.index));
  } else if (payload.size() > kMaxEventBytes) {
    record_error(fmt::format("event \"{}\" has {} bytes; the limit is {}", names[type.index],
                             payload.size(), kMaxEventBytes));
  } else if (outputs_.events.size() >= kMaxEventsPerTick) {
    record_error(fmt::format("the game emitted more than {} events", kMaxEventsPerTick));
  } else {
    append_event(type, payload, audience);
  }
}

void Simulation::append_event(EventType type, ByteSpan payload, Audience audience) {
  outputs_.add_event({.type = type, .audience = audience, .payload = payload},
                     audience.kind == Audience::Kind::kGroup
                         ? select_group_members(state_.world, audience.target)
                         : ViewerMask{});
}

ViewTime Simulation::get_drawn_time(ViewTime time, ObjectId id) const {
  for (const FrameInput* entry : inputs_with_entered_objects_) {
    if (entry->player == time.viewer && entry->view_time.to_tick == time.to_tick &&
        std::ranges::count(entry->entered_indices, id.index) > 0) {
      return {time.to_tick, time.to_tick};
    }
  }
  return time;
}

std::optional<std::int32_t> Simulation::rewind(ViewTime time, ObjectId id, IntField field) const {
  return state_.rewind_history.rewind(get_drawn_time(time, id), id, field);
}

std::optional<float> Simulation::rewind(ViewTime time, ObjectId id, FloatField field) const {
  return state_.rewind_history.rewind(get_drawn_time(time, id), id, field);
}

void Simulation::set_command_reply(std::string_view reply) {
  if (!is_in_backend_command_) {
    return;
  }
  if (reply.size() > kMaxCommandReplyBytes) {
    record_error(fmt::format("the reply to a backend command has {} bytes; the limit is {}",
                             reply.size(), kMaxCommandReplyBytes));
  } else {
    outputs_.command_receipts.back().reply = reply;
  }
}

bool Simulation::request_level(std::string_view name) {
  if (name.empty() || name.size() > kMaxLevelNameBytes) {
    record_error(fmt::format("the level's name has {} bytes; it must have 1 to {}", name.size(),
                             kMaxLevelNameBytes));
    return false;
  }
  if (!state_.levels.requested.is_null()) {
    return false;
  }
  outputs_.requested_level = name;
  state_.levels.requested = {outputs_.tick, outputs_.requested_level};
  return true;
}

void Simulation::set_ai_input(PlayerIndex player, const Input& input) {
  if (is_ai_player(player)) {
    state_.ai_requests.inputs.push_back({player, input});
  }
}

void Simulation::kick(PlayerIndex player) {
  if (state_.seats.is_occupied(player)) {
    kicked_players_.push_back(player);
  }
}

void Simulation::finish(std::string result) {
  if (result.size() > kMaxResultBytes) {
    record_error(
        fmt::format("the result has {} bytes; the limit is {}", result.size(), kMaxResultBytes));
  } else if (!outputs_.is_last) {
    outputs_.is_last = true;
    outputs_.result = std::move(result);
  }
}

// An older copy would also set the generations back, so that later objects would get used ids.
void Simulation::verify_world() {
  if (state_.world.get_tick() != outputs_.tick || state_.world.share_layout() != layout_) {
    record_error(
        "the game assigned a World of another tick or layout to the match's world; to reset a "
        "round, despawn and spawn its objects");
  }
}

void Simulation::record_error(std::string_view message) {
  if (error_.is_ok()) {
    error_ = make_error(StatusCode::kInternal, "tick {}: {}", outputs_.tick, message);
  }
}

}  // namespace tickwire

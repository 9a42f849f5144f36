#include "match/simulation.h"

#include <xxhash.h>

#include <algorithm>

#include "common/error.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

// Private state up to this size is hashed every tick, and larger state proportionally less often,
// but at least once a second.
constexpr std::size_t kPrivateHashBytesPerTick = 8192;

Result<MatchSetup> create_setup(const GameDefinition& game, const MatchSpec& spec) {
  Result<MatchSetup> setup =
      game.create_match({*MatchParameters::create(game.parameters, spec.parameters),
                         spec.player_capacity, spec.tick_rate, spec.match_id});
  TICKWIRE_RETURN_IF_ERROR(setup);
  if (setup->game == nullptr || setup->relevance == nullptr) {
    return make_error(StatusCode::kInternal, "create_match returned a null game or relevance rule");
  }
  return setup;
}

Result<std::shared_ptr<const WorldLayout>> create_layout(const GameDefinition& game,
                                                         const MatchSpec& spec,
                                                         const MatchSetup& setup) {
  std::vector<std::size_t> capacities;
  for (const TypeInfo& type : game.schema->get_types()) {
    capacities.push_back(type.options.capacity);
  }
  for (const auto& [type, capacity] : setup.capacities) {
    if (type.index >= capacities.size()) {
      return make_error(StatusCode::kInternal,
                        "MatchSetup::capacities names the undeclared type {}", type.index);
    }
    capacities[type.index] = capacity;
  }
  return WorldLayout::create(game.schema, capacities,
                             spec.player_capacity + spec.spectator_capacity);
}

ViewerMask select_group_members(const World& world, GroupId group) {
  ViewerMask members{};
  for (std::size_t viewer = 0; viewer < world.get_layout().viewer_capacity; ++viewer) {
    if (group != kNoGroup && world.get_viewer(static_cast<PlayerIndex>(viewer)).group == group) {
      members[viewer / 8] |= static_cast<std::uint8_t>(1U << (viewer % 8));
    }
  }
  return members;
}

}  // namespace

Result<std::unique_ptr<Simulation>> Simulation::create(const GameDefinition& game, MatchSpec spec) {
  TICKWIRE_RETURN_IF_ERROR(validate_match_spec(spec, game));
  if (spec.build.empty()) {
    spec.build = game.build;
  }
  if (spec.build != game.build) {
    return make_error(StatusCode::kFailedPrecondition,
                      "match \"{}\" requires build \"{}\", but this is build \"{}\"", spec.match_id,
                      spec.build, game.build);
  }
  Result<MatchSetup> setup = create_setup(game, spec);
  TICKWIRE_RETURN_IF_ERROR(setup);
  const auto layout = create_layout(game, spec, *setup);
  TICKWIRE_RETURN_IF_ERROR(layout);
  return std::make_unique<Simulation>(game, std::move(spec), std::move(*setup), *layout);
}

Simulation::Simulation(const GameDefinition& game, MatchSpec spec, MatchSetup setup,
                       const std::shared_ptr<const WorldLayout>& layout)
    : header_{.spec = std::move(spec), .schema_hash = game.schema->compute_hash()},
      setup_(std::move(setup)),
      world_(layout),
      random_(header_.spec.seed),
      seats_(header_.spec.player_capacity, header_.spec.spectator_capacity),
      rewind_history_(layout, header_.spec.tick_rate),
      log_(header_.spec.tick_rate) {}

Status Simulation::start() {
  setup_.game->start(*this);
  if (is_finishing_) {
    record_error("the game called finish in Game::start");
  }
  seal_state();
  return error_;
}

Bytes Simulation::save_private_state() const {
  Bytes private_state;
  setup_.game->save(private_state);
  return private_state;
}

Bytes Simulation::save(const EventLog& events) const {
  Bytes state;
  state.reserve(3 * world_.get_words().size_bytes());  // Usually covers the other parts too.
  ByteWriter writer(state);
  WorldAccess::save(world_, writer);
  seats_.save(writer);
  rewind_history_.save(writer);
  write_values(writer, random_.get_state(), next_private_hash_tick_, save_private_state());
  return encode_checkpoint(header_, events, state);
}

Status Simulation::load(const Checkpoint& checkpoint) {
  if (checkpoint.header.schema_hash != header_.schema_hash) {
    return make_error(StatusCode::kFailedPrecondition,
                      "match \"{}\" has the schema hash {:016x}, but this build has {:016x}",
                      header_.spec.match_id, checkpoint.header.schema_hash, header_.schema_hash);
  }
  const Tick tick = checkpoint.header.tick;
  TICKWIRE_RETURN_IF_ERROR(read_checkpoint_events(checkpoint, events_));
  const Result<Bytes> state = read_checkpoint_state(checkpoint);
  TICKWIRE_RETURN_IF_ERROR(state);
  ByteReader reader(*state);
  TICKWIRE_RETURN_IF_ERROR(WorldAccess::load(world_, reader));
  seats_.load(reader);
  rewind_history_.load(reader, tick);
  std::uint64_t random_state = 0;
  Bytes private_state;
  read_values(reader, random_state, next_private_hash_tick_, private_state);
  if (!reader.is_complete() || world_.get_tick() != tick) {
    return make_error(StatusCode::kDataLoss, "the checkpoint of tick {} has a malformed state",
                      tick);
  }
  random_ = Random(random_state);
  TICKWIRE_RETURN_IF_ERROR(setup_.game->load(private_state));
  if (save_private_state() != private_state) {
    return make_error(StatusCode::kDataLoss,
                      "after Game::load of tick {}, Game::save writes other bytes than were loaded",
                      tick);
  }
  header_ = checkpoint.header;
  return {};
}

// Game::load may assume a new instance.
Status Simulation::load_update(const GameDefinition& game, const Checkpoint& checkpoint) {
  if (checkpoint.header.spec != header_.spec || checkpoint.header.tick <= header_.tick) {
    return make_error(StatusCode::kDataLoss, "the update to tick {} does not follow tick {}",
                      checkpoint.header.tick, header_.tick);
  }
  Result<MatchSetup> setup = create_setup(game, header_.spec);
  TICKWIRE_RETURN_IF_ERROR(setup);
  setup_.game = std::move(setup->game);
  return load(checkpoint);
}

void Simulation::begin_tick(const Frame& frame, bool is_primary) {
  WorldAccess::set_tick(world_, frame.tick);
  is_catching_up_ = frame.is_catching_up;
  is_primary_ = is_primary;
  round_trips_ = frame.round_trips;
  is_round_trip_read_.reset();
  first_event_ = events_.get_next_sequence();
  kicked_players_.clear();
}

bool Simulation::apply_seat_change(const SeatChange& change) {
  const PlayerIndex player = change.player;
  const bool was_disconnected =
      seats_.is_occupied(player) && seats_.get_seat(player).state == SeatState::kDisconnected;
  if (!seats_.apply_change(change, world_.get_tick(), events_.get_next_sequence())) {
    return false;
  }
  Game& game = *setup_.game;
  switch (change.kind) {
    case SeatChange::Kind::kJoin:
      // A kick of the seat's previous holder must not hit the new one.
      std::erase(kicked_players_, player);
      set_executing_player(player);
      game.handle_join(*this,
                       {player, change.player_id, change.player_data, seats_.is_spectator(player)});
      set_executing_player(kNoPlayer);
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
      world_.set_viewer(player, {});
      break;
  }
  return true;
}

Status Simulation::complete_tick(const Frame& frame) {
  for (const std::string& command : frame.backend_commands) {
    run_backend_command(command);
  }
  run_inputs(frame.inputs);
  TICKWIRE_RETURN_IF_ERROR(error_);
  setup_.game->step(*this);
  // After `step`, so that the result includes the inputs and events of the last tick.
  if (frame.has_end_request && !is_finishing_) {
    setup_.game->handle_end_request(*this);
  }
  while (!kicked_players_.empty()) {
    const PlayerIndex player = kicked_players_.front();
    kicked_players_.erase(kicked_players_.begin());
    apply_seat_change(
        {.kind = SeatChange::Kind::kLeave, .player = player, .leave_reason = LeaveReason::kKicked});
  }
  TICKWIRE_RETURN_IF_ERROR(error_);
  is_finishing_ |= frame.has_end_request;
  seal_state();
  return {};
}

void Simulation::commit_tick(const Frame& frame) {
  header_.tick = frame.tick;
  header_.term = frame.term;
  header_.is_over = is_finishing_;
  log_.finish_tick(frame.tick, is_finishing_);
}

void Simulation::remove_unread_round_trips(Frame& frame) const {
  std::erase_if(frame.round_trips, [&](const FrameRoundTrip& entry) {
    return !is_round_trip_read_.test(entry.player);
  });
}

void Simulation::run_backend_command(std::string_view command) {
  const auto storm_size =
      header_.spec.allows_fault_injection ? parse_event_storm_command(command) : std::nullopt;
  if (!storm_size) {
    setup_.game->handle_backend_command(*this, command);
    return;
  }
  // Leaves room for the game's own events.
  const std::size_t event_limit = kMaxEventsPerTick * 3 / 4;
  for (std::size_t index = 0;
       index < *storm_size && events_.get_next_sequence() - first_event_ < event_limit; ++index) {
    // Random payloads, so that no compression makes the storm cheaper than real events.
    Random random(events_.get_next_sequence());
    const std::array payload{random.draw_bits(), random.draw_bits()};
    static_assert(sizeof payload == kInjectedEventBytes);
    append_event(kInjectedEventType, std::as_bytes(std::span(payload)), {});
  }
}

void Simulation::run_inputs(std::span<const FrameInput> inputs) {
  const std::size_t player_capacity = header_.spec.player_capacity;
  for (PlayerIndex player = 0; (player < player_capacity || !inputs.empty()) &&
                               player < seats_.get_seats().size() && error_.is_ok();
       ++player) {
    bool has_input = false;
    for (; !inputs.empty() && inputs.front().player == player; inputs = inputs.subspan(1)) {
      has_input |= !inputs.front().command;
      run_input(inputs.front());
    }
    if (!has_input && player < player_capacity &&
        seats_.get_seat(player).state == SeatState::kConnected) {
      setup_.game->handle_missing_input(*this, player);
    }
  }
  if (!inputs.empty()) {
    record_error(fmt::format("the input of player {} is out of order", inputs.front().player));
  }
}

void Simulation::run_input(const FrameInput& entry) {
  const Seat& seat = seats_.get_seat(entry.player);
  if (seat.state == SeatState::kFree || entry.sequence != seat.next_input_sequence) {
    record_error(fmt::format("player {} has input sequence {}, but its seat expects {}",
                             entry.player, entry.sequence, seat.next_input_sequence));
    return;
  }
  seats_.advance_input_sequence(entry.player);
  set_executing_player(entry.player);
  if (!entry.command) {
    if (!seats_.is_spectator(entry.player)) {
      InputContext context{
          .world = world_,
          .player = entry.player,
          .input = entry.input,
          .sequence = entry.sequence,
          .mode = InputMode::kServer,
          .tick_rate = header_.spec.tick_rate,
          .view_time = entry.view_time,
          .age_ticks = static_cast<int>(world_.get_tick() - entry.view_time.to_tick)};
      setup_.game->apply_input(*this, context);
    }
  } else if (header_.spec.allows_fault_injection &&
             to_string_view(*entry.command) == kCrashCommand) {
    crash_hook_();
    record_error(fmt::format("player {} sent the crash command", entry.player));
    return;
  } else {
    setup_.game->handle_player_command(*this, entry.player, *entry.command);
  }
  set_executing_player(kNoPlayer);
}

void Simulation::seal_state() {
  WorldAccess::canonicalize(world_);
  rewind_history_.record(world_);
  hash_input_.clear();
  if (world_.get_tick() >= next_private_hash_tick_) {
    setup_.game->save(hash_input_);
    next_private_hash_tick_ =
        world_.get_tick() + std::min(1 + hash_input_.size() / kPrivateHashBytesPerTick,
                                     static_cast<std::size_t>(header_.spec.tick_rate));
  }
  ByteWriter writer(hash_input_);
  write_values(writer, WorldAccess::compute_hash(world_), random_.get_state(),
               seats_.get_change_count(), is_finishing_, header_.result);
  for (EventSequence sequence = first_event_; sequence < events_.get_next_sequence(); ++sequence) {
    write_event_content(writer, events_.get_event(sequence));
  }
  header_.state_hash =
      XXH3_64bits_withSeed(hash_input_.data(), hash_input_.size(), header_.state_hash);
}

std::optional<std::chrono::milliseconds> Simulation::get_round_trip_time(PlayerIndex player) {
  const auto entry = std::ranges::lower_bound(round_trips_, player, {}, &FrameRoundTrip::player);
  if (entry == round_trips_.end() || entry->player != player) {
    return std::nullopt;
  }
  is_round_trip_read_.set(player);
  return std::chrono::milliseconds(entry->milliseconds);
}

void Simulation::log(LogLevel level, std::string_view message) {
  if (is_primary_) {
    log_.write_message(level, world_.get_tick(), message);
  }
}

void Simulation::emit_event(EventType type, ByteSpan payload, Audience audience) {
  const auto& names = world_.get_schema().get_event_names();
  if (type.index >= names.size()) {
    record_error(fmt::format("the game emitted the undeclared event type {}", type.index));
  } else if (payload.size() > kMaxEventBytes) {
    record_error(fmt::format("event \"{}\" has {} bytes; the limit is {}", names[type.index],
                             payload.size(), kMaxEventBytes));
  } else if (events_.get_next_sequence() - first_event_ >= kMaxEventsPerTick) {
    record_error(fmt::format("the game emitted more than {} events", kMaxEventsPerTick));
  } else {
    append_event(type, payload, audience);
  }
}

void Simulation::append_event(EventType type, ByteSpan payload, Audience audience) {
  events_.append(
      {.tick = world_.get_tick(), .type = type, .audience = audience, .payload = payload},
      audience.kind == Audience::Kind::kGroup ? select_group_members(world_, audience.target)
                                              : ViewerMask{});
  if (events_.get_memory_bytes() > kMaxEventLogBytes) {
    record_error(fmt::format("the match's events exceed {} bytes", kMaxEventLogBytes));
  }
}

std::optional<std::int32_t> Simulation::rewind(ViewTime time, ObjectId id, IntField field) const {
  return rewind_history_.rewind(time, id, field);
}

std::optional<float> Simulation::rewind(ViewTime time, ObjectId id, FloatField field) const {
  return rewind_history_.rewind(time, id, field);
}

void Simulation::kick(PlayerIndex player) {
  if (seats_.is_occupied(player)) {
    kicked_players_.push_back(player);
  }
}

void Simulation::finish(std::string result) {
  if (result.size() > kMaxResultBytes) {
    record_error(
        fmt::format("the result has {} bytes; the limit is {}", result.size(), kMaxResultBytes));
  } else if (!is_finishing_) {
    is_finishing_ = true;
    header_.result = std::move(result);
  }
}

void Simulation::record_error(std::string_view message) {
  if (error_.is_ok()) {
    error_ = make_error(StatusCode::kInternal, "tick {}: {}", world_.get_tick(), message);
  }
}

}  // namespace tickwire

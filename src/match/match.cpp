#include "match/match.h"

#include <algorithm>
#include <atomic>

#include "common/error.h"
#include "match/game_exception.h"
#include "match/simulation.h"
#include "match/state_frame.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

thread_local std::atomic<const Match*> executing_match = nullptr;

// A signal handler that sees a match here may use everything else on this thread.
void set_executing_match(const Match* match) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  executing_match.store(match, std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);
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

void normalize_inputs(const MatchState& state, std::vector<FrameInput>& inputs) {
  std::erase_if(inputs,
                [&](const FrameInput& entry) { return !state.seats.is_occupied(entry.player); });
  if (!std::ranges::is_sorted(inputs, {}, &FrameInput::player)) {
    // Unlike a stable sort, this does not allocate.
    std::ranges::sort(inputs, {}, [](const FrameInput& entry) {
      return std::pair(entry.player, entry.sequence);
    });
  }
  const auto& fields = state.world.get_schema().get_input_fields();
  for (FrameInput& entry : inputs) {
    if (entry.command) {
      entry.input = {};
      entry.view_time = {};
      continue;
    }
    entry.view_time = state.rewind_history.clamp_time(entry.view_time);
    for (std::size_t index = 0; index < kMaxInputFieldCount; ++index) {
      std::int32_t& value = entry.input.values[index];
      value = index < fields.size() ? std::clamp(value, fields[index].min, fields[index].max) : 0;
    }
  }
}

}  // namespace

struct Match::Parts {
  Parts(MatchSpec spec, const std::shared_ptr<const WorldLayout>& layout, MatchSetup setup)
      : state(std::move(spec), layout), simulation(state, std::move(setup)), codec(state) {}

  MatchState state;
  Simulation simulation;
  StateFrameCodec codec;
};

Match::Match(std::unique_ptr<Parts> parts) : parts_(std::move(parts)) {}

Match::~Match() = default;

Result<std::unique_ptr<Match>> Match::construct(const GameDefinition& game, MatchSpec spec,
                                                MatchSetup setup) {
  TICKWIRE_RETURN_IF_ERROR(validate_match_build(spec, game));
  TICKWIRE_RETURN_IF_ERROR(validate_match_spec(spec, game));
  spec.build = game.build;
  const auto layout = create_layout(game, spec, setup);
  TICKWIRE_RETURN_IF_ERROR(layout);
  return std::unique_ptr<Match>(
      new Match(std::make_unique<Parts>(std::move(spec), *layout, std::move(setup))));
}

Result<std::unique_ptr<Match>> Match::create(const GameDefinition& game, MatchSpec spec,
                                             MatchSetup setup) {
  Result<std::unique_ptr<Match>> match = construct(game, std::move(spec), std::move(setup));
  TICKWIRE_RETURN_IF_ERROR(match);
  TICKWIRE_RETURN_IF_ERROR(
      catch_game_exception([&] { return (*match)->parts_->simulation.start_game(); }));
  return match;
}

Result<std::unique_ptr<Match>> Match::load(const GameDefinition& game, ByteSpan checkpoint,
                                           MatchSetup setup) {
  const Result<Checkpoint> decoded = decode_checkpoint(checkpoint);
  TICKWIRE_RETURN_IF_ERROR(decoded);
  const CheckpointHeader& header = decoded->header;
  Result<std::unique_ptr<Match>> match = construct(game, header.spec, std::move(setup));
  TICKWIRE_RETURN_IF_ERROR(match);
  MatchState& state = (*match)->parts_->state;
  if (header.schema_hash != state.header.schema_hash) {
    return make_error(StatusCode::kFailedPrecondition,
                      "match \"{}\" has the schema hash {:016x}, but this build has {:016x}",
                      header.spec.match_id, header.schema_hash, state.header.schema_hash);
  }
  TICKWIRE_RETURN_IF_ERROR(read_checkpoint_events(*decoded, state.events));
  const Result<Bytes> section = read_checkpoint_state(*decoded);
  TICKWIRE_RETURN_IF_ERROR(section);
  TICKWIRE_RETURN_IF_ERROR(state.load_section(*section, header.tick));
  state.header = header;
  return match;
}

Result<std::unique_ptr<Match>> Match::create(const GameDefinition& game, const MatchSpec& spec) {
  Result<MatchSetup> setup = create_match_setup(game, spec);
  TICKWIRE_RETURN_IF_ERROR(setup);
  return create(game, spec, *std::move(setup));
}

Result<std::unique_ptr<Match>> Match::load(const GameDefinition& game, ByteSpan checkpoint) {
  const Result<Checkpoint> decoded = decode_checkpoint(checkpoint);
  TICKWIRE_RETURN_IF_ERROR(decoded);
  Result<MatchSetup> setup = create_match_setup(game, decoded->header.spec);
  TICKWIRE_RETURN_IF_ERROR(setup);
  return load(game, checkpoint, *std::move(setup));
}

template <class Step>
Status Match::run_step(Step step) {
  if (error_.is_ok()) {
    set_executing_match(this);
    error_ = catch_game_exception(step);
    set_executing_match(nullptr);
  }
  return error_;
}

Status Match::produce_frame(Frame& frame, bool is_primary,
                            const std::function<void()>& handle_step_end) {
  return run_step([&]() -> Status {
    check(frame.tick == get_tick() + 1 && !is_over(), "the frame does not follow the match's tick");
    auto& [state, simulation, codec] = *parts_;
    TICKWIRE_RETURN_IF_ERROR(prepare_game(/*requires_equal_bytes=*/false));
    if (frame.kind != FrameKind::kInput) {
      codec.begin_tick();
    }
    simulation.begin_tick(frame, is_primary);
    for (auto change = frame.seat_changes.begin(); change != frame.seat_changes.end();) {
      change =
          simulation.apply_seat_change(*change) ? change + 1 : frame.seat_changes.erase(change);
    }
    normalize_inputs(state, frame.inputs);
    TICKWIRE_RETURN_IF_ERROR(simulation.complete_tick(frame));
    if (handle_step_end) {
      handle_step_end();
    }
    TICKWIRE_RETURN_IF_ERROR(record_outputs(frame));
    std::size_t event_byte_count = state.events.get_total_bytes();
    for (std::size_t index = 0; index < frame.events.size(); ++index) {
      event_byte_count += EventLog::count_event_bytes(frame.get_event(index));
    }
    if (event_byte_count > kMaxEventLogBytes) {
      return make_error(StatusCode::kInternal, "tick {}: the match's events exceed {} bytes",
                        frame.tick, kMaxEventLogBytes);
    }
    state.append_events(frame);
    state.commit_tick(frame);
    simulation.finish_tick();
    if (frame.kind == FrameKind::kFullState) {
      codec.record_full_state(frame);
    }
    return {};
  });
}

Status Match::record_outputs(Frame& frame) {
  auto& [state, simulation, codec] = *parts_;
  const Frame& outputs = simulation.get_outputs();
  simulation.remove_unread_round_trips(frame);
  frame.first_event = outputs.first_event;
  frame.events = outputs.events;
  frame.event_payloads = outputs.event_payloads;
  frame.is_last = outputs.is_last;
  frame.result = outputs.result;
  frame.command_receipts.resize(outputs.command_receipts.size());
  for (std::size_t index = 0; index < frame.command_receipts.size(); ++index) {
    frame.command_receipts[index].reply = outputs.command_receipts[index].reply;
  }
  if (frame.kind != FrameKind::kInput) {
    frame.state_change = outputs.state_change;
    Status status = codec.record_change(simulation.save_game(), frame);
    if (status.is_ok()) {
      frame.state_hash = state.compute_state_frame_hash(frame);
    }
    if (status.is_ok() || !is_deterministic()) {
      return status;
    }
    frame.kind = FrameKind::kInput;
  }
  frame.state_change.clear();
  frame.state_hash = simulation.hash_input_tick();
  return {};
}

Frame Match::produce_abort_frame(Term term, MatchAbort abort) {
  check(!is_over() && !get_abort(), "the match already has its final frame");
  Frame frame;
  frame.reset(get_tick() + 1, term);
  frame.kind = FrameKind::kAbort;
  frame.abort = std::move(abort);
  frame.first_event = get_event_log().get_next_sequence();
  frame.state_hash = get_state_hash();
  commit_abort_frame(frame);
  return frame;
}

void Match::commit_abort_frame(const Frame& frame) {
  MatchState& state = parts_->state;
  // A successor may need a checkpoint of this tick, for the standby that saves the frame.
  if (!has_failed()) {
    WorldAccess::set_tick(state.world, frame.tick);
    state.seal_world();
  }
  state.header.tick = frame.tick;
  state.header.term = frame.term;
  state.abort = frame.abort;
}

Status Match::apply_frame(const Frame& frame) {
  if (frame.kind == FrameKind::kInput) {
    return simulate_frame(frame);
  }
  return run_step([&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(validate_order(frame));
    if (frame.kind == FrameKind::kAbort) {
      commit_abort_frame(frame);
      return {};
    }
    parts_->simulation.set_outdated();
    return parts_->codec.apply_change(frame);
  });
}

Status Match::simulate_frame(const Frame& frame) {
  return run_step([&]() -> Status {
    MatchState& state = parts_->state;
    Simulation& simulation = parts_->simulation;
    TICKWIRE_RETURN_IF_ERROR(validate_order(frame));
    TICKWIRE_RETURN_IF_ERROR(prepare_game(/*requires_equal_bytes=*/true));
    simulation.begin_tick(frame, false);
    for (const SeatChange& change : frame.seat_changes) {
      if (!simulation.apply_seat_change(change)) {
        return make_error(StatusCode::kDataLoss, "tick {}: a change does not fit seat {}",
                          frame.tick, change.player);
      }
    }
    TICKWIRE_RETURN_IF_ERROR(simulation.complete_tick(frame));
    const Frame& outputs = simulation.get_outputs();
    if (frame.kind != FrameKind::kInput) {
      state.private_state.set_bytes(simulation.save_game());
    }
    TICKWIRE_RETURN_IF_ERROR(MatchState::verify_hash(
        frame, frame.kind == FrameKind::kInput ? simulation.hash_input_tick()
                                               : state.compute_state_frame_hash(outputs)));
    // The events of a version 1 frame lack the members of groups.
    state.append_events(outputs);
    state.commit_tick(frame);
    simulation.finish_tick();
    return {};
  });
}

Status Match::recover_frame(const Frame& frame) {
  MatchState& state = parts_->state;
  if (error_.is_ok() || frame.tick != get_tick() + skipped_frame_count_ + 1 ||
      frame.first_event != state.events.get_next_sequence()) {
    return make_error(StatusCode::kDataLoss,
                      "frame {} does not follow the failed or skipped frames", frame.tick);
  }
  if (frame.kind != FrameKind::kFullState) {
    ++skipped_frame_count_;
    state.append_events(frame);
    state.header.state_hash = frame.state_hash;
    return {};
  }
  parts_->simulation.set_outdated();
  error_ = parts_->codec.apply_full_state(frame);
  skipped_frame_count_ = error_.is_ok() ? 0 : skipped_frame_count_;
  return error_;
}

Status Match::validate_order(const Frame& frame) const {
  const bool has_final_frame = is_over() || get_abort();
  if (frame.tick != get_tick() + 1 || has_final_frame) {
    return make_error(StatusCode::kDataLoss, "frame {} does not follow tick {}{}", frame.tick,
                      get_tick(), has_final_frame ? ", which was the last" : "");
  }
  return {};
}

Status Match::restore_game(bool requires_equal_bytes) {
  return run_step([&] { return prepare_game(requires_equal_bytes); });
}

Status Match::prepare_game(bool requires_equal_bytes) {
  Simulation& simulation = parts_->simulation;
  if (is_game_outdated()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the game instance is outdated at tick {}, and was not replaced", get_tick());
  }
  if (!is_game_unused()) {
    return {};
  }
  std::unique_ptr<Game> game = simulation.detach_game();
  Status status = restore_game_instance(*game, get_world(), parts_->state.private_state.get_bytes(),
                                        requires_equal_bytes);
  simulation.attach_game(std::move(game));
  return status;
}

DetachedGame Match::detach_game() {
  check(is_game_unused() && can_replace_game(), "detach_game requires an unused game");
  return {parts_->simulation.detach_game(), get_world(), parts_->state.private_state.get_bytes()};
}

void Match::attach_game(std::unique_ptr<Game> game, Status status) {
  parts_->simulation.attach_game(std::move(game));
  error_ = std::move(status);
}

bool Match::is_game_outdated() const {
  return parts_->simulation.get_game_status() == GameStatus::kOutdated;
}

bool Match::is_game_unused() const {
  return parts_->simulation.get_game_status() == GameStatus::kUnused;
}

bool Match::can_replace_game() const { return error_.is_ok() && parts_->state.has_private_state; }

MatchSetup Match::replace_game(MatchSetup setup) {
  check(can_replace_game(), "replace_game requires can_replace_game");
  return parts_->simulation.replace_game(std::move(setup));
}

bool Match::is_deterministic() const { return parts_->simulation.get_setup().is_deterministic; }

// Prefers the recorded bytes: later state frames are deltas against them, and Game::save may return
// different bytes for the same state.
ByteSpan Match::get_private_bytes() const {
  const MatchState& state = parts_->state;
  return state.has_private_state ? state.private_state.get_bytes() : parts_->simulation.save_game();
}

Result<CheckpointContent> Match::capture_checkpoint(EventSequence first_event) const {
  TICKWIRE_RETURN_IF_ERROR(error_);
  return catch_game_exception([&]() -> Result<CheckpointContent> {
    const MatchState& state = parts_->state;
    return CheckpointContent{
        state.header, state.events.slice(first_event, state.events.get_next_sequence()),
        state.save_section(get_private_bytes()), find_term_before(first_event)};
  });
}

Result<Bytes> Match::save_checkpoint() const {
  const Result<CheckpointContent> content =
      capture_checkpoint(get_event_log().get_first_sequence());
  TICKWIRE_RETURN_IF_ERROR(content);
  return encode_checkpoint(*content);
}

Result<Bytes> Match::save_private_state() const {
  return catch_game_exception([&]() -> Result<Bytes> {
    const ByteSpan bytes = get_private_bytes();
    return Bytes(bytes.begin(), bytes.end());
  });
}

Status Match::call_game_code(const std::function<void()>& function) const {
  set_executing_match(this);
  Status status = catch_game_exception([&] {
    function();
    return Status();
  });
  set_executing_match(nullptr);
  return status;
}

const std::map<TypeId, std::size_t>& Match::get_capacities() const {
  return parts_->simulation.get_setup().capacities;
}

const MatchSpec& Match::get_spec() const { return parts_->state.header.spec; }

Tick Match::get_tick() const { return parts_->state.header.tick; }

bool Match::uses_state_frames() const { return get_tick() == 0 || parts_->state.has_private_state; }

bool Match::has_diverged() const { return parts_->state.has_diverged; }

Term Match::get_term() const { return parts_->state.header.term; }

std::uint64_t Match::get_state_hash() const { return parts_->state.header.state_hash; }

const World& Match::get_world() const { return parts_->state.world; }

const std::shared_ptr<const RelevanceRule>& Match::get_relevance_rule() const {
  return parts_->simulation.get_setup().relevance;
}

const SeatTable& Match::get_seat_table() const { return parts_->state.seats; }

const CommandTable& Match::get_command_table() const { return parts_->state.commands; }

const EventLog& Match::get_event_log() const { return parts_->state.events; }

EventLog& Match::get_event_log() { return parts_->state.events; }

const EventTerms& Match::get_event_terms() const { return parts_->state.event_terms; }

void Match::set_event_terms(EventTerms terms) { parts_->state.event_terms = std::move(terms); }

Term Match::find_term_before(EventSequence sequence) const {
  const EventTerms& terms = get_event_terms();
  const auto later = terms.lower_bound(sequence);
  return later == terms.begin() ? get_term() : std::prev(later)->second;
}

bool Match::is_over() const { return parts_->state.header.is_over; }

const std::optional<MatchAbort>& Match::get_abort() const { return parts_->state.abort; }

void Match::set_abort(std::optional<MatchAbort> abort) { parts_->state.abort = std::move(abort); }

const std::string& Match::get_result() const { return parts_->state.header.result; }

bool Match::is_executing() const { return executing_match == this; }

bool Match::is_executing_on_this_thread() { return executing_match != nullptr; }

PlayerIndex Match::get_executing_player() const {
  return parts_->simulation.get_executing_player();
}

// A signal handler that sends notices must not interrupt an observer that sends them too.
void Match::set_execution_observer(std::function<void()> observer) {
  if (!observer) {
    parts_->simulation.set_execution_observer({});
    return;
  }
  parts_->simulation.set_execution_observer([this, notify = std::move(observer)] {
    set_executing_match(nullptr);
    notify();
    set_executing_match(this);
  });
}

void Match::set_crash_hook(CrashHook hook) { parts_->simulation.set_crash_hook(std::move(hook)); }

void Match::set_log_handler(GameLogHandler handler) {
  parts_->simulation.set_log_handler(std::move(handler));
}

}  // namespace tickwire

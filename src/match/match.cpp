#include "match/match.h"

#include <algorithm>

#include "common/error.h"
#include "common/prefetch.h"
#include "match/game_exception.h"
#include "match/simulation.h"
#include "match/state_frame.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

// Passed in place of the output of Game::save if a tick does not need that.
thread_local Bytes empty_saved_state;

void normalize_inputs(const MatchState& state, std::vector<FrameInput>& inputs) {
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
  const auto layout = create_match_layout(game, spec, setup.capacities);
  TICKWIRE_RETURN_IF_ERROR(layout);
  return std::unique_ptr<Match>(
      new Match(std::make_unique<Parts>(std::move(spec), *layout, std::move(setup))));
}

Result<std::unique_ptr<Match>> Match::create(const GameDefinition& game, MatchSpec spec,
                                             MatchSetup setup) {
  Result<std::unique_ptr<Match>> match = construct(game, std::move(spec), std::move(setup));
  TICKWIRE_RETURN_IF_ERROR(match);
  Simulation& simulation = (*match)->parts_->simulation;
  const auto start_game = [&] {
    TICKWIRE_RETURN_IF_ERROR(simulation.start_game());
    return (*match)->commit_start(simulation.get_outputs(), simulation.save_game());
  };
  TICKWIRE_RETURN_IF_ERROR(catch_game_exception(start_game));
  return match;
}

Result<std::unique_ptr<Match>> Match::create(const GameDefinition& game, MatchSpec spec,
                                             MatchSetup setup, TickOutputs& outputs) {
  Result<std::unique_ptr<Match>> match = construct(game, std::move(spec), std::move(setup));
  TICKWIRE_RETURN_IF_ERROR(match);
  if (outputs.frame.is_last) {
    return make_invalid_response_error("end of tick 0");
  }
  Frame frame;
  TICKWIRE_RETURN_IF_ERROR((*match)->parts_->codec.apply_outputs(frame, outputs));
  outputs.frame.first_event = (*match)->get_event_log().get_next_sequence();
  TICKWIRE_RETURN_IF_ERROR((*match)->commit_start(outputs.frame, outputs.saved_state));
  return match;
}

Status Match::commit_start(const Frame& outputs, Bytes& saved_state) {
  MatchState& state = parts_->state;
  if (!is_deterministic()) {
    TICKWIRE_RETURN_IF_ERROR(validate_saved_size(saved_state.size(), 0));
  }
  Frame frame = outputs;
  frame.state_hash = state.hash_input_tick(frame, saved_state);
  state.append_events(frame);
  state.commit_tick(frame);
  return {};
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
    error_ = catch_game_exception(step);
  }
  return error_;
}

void Match::add_ai_players(Frame& frame) const {
  tickwire::add_ai_players(parts_->state.ai_requests, get_seat_table(), frame);
}

void Match::prepare_frame(Frame& frame) const {
  check(frame.tick == get_tick() + 1 && !is_over(), "the frame does not follow the match's tick");
  frame.first_event = get_event_log().get_next_sequence();
  normalize_inputs(parts_->state, frame.inputs);
}

bool Match::needs_saved_state(const Frame& frame) const {
  return frame.kind != FrameKind::kInput || parts_->state.is_private_hash_due(frame.tick);
}

Status Match::produce_frame(Frame& frame, bool is_primary) {
  return run_step([&]() -> Status {
    Simulation& simulation = parts_->simulation;
    prepare_frame(frame);
    TICKWIRE_RETURN_IF_ERROR(prepare_game(/*requires_equal_bytes=*/false));
    if (frame.kind != FrameKind::kInput) {
      parts_->codec.begin_tick();
    }
    TICKWIRE_RETURN_IF_ERROR(simulation.run_tick(frame, is_primary));
    TICKWIRE_RETURN_IF_ERROR(commit_produced_frame(
        frame, simulation.get_outputs(), simulation.get_read_round_trips(),
        needs_saved_state(frame) ? simulation.save_game() : empty_saved_state));
    simulation.finish_tick();
    return {};
  });
}

Status Match::produce_frame(Frame& frame, TickOutputs& outputs,
                            const std::function<void()>& handle_step_end) {
  return run_step([&]() -> Status {
    if (frame.kind != FrameKind::kInput) {
      parts_->codec.begin_tick();
    }
    TICKWIRE_RETURN_IF_ERROR(parts_->codec.apply_outputs(frame, outputs));
    if (handle_step_end) {
      handle_step_end();
    }
    return commit_produced_frame(frame, outputs.frame, outputs.read_round_trips,
                                 outputs.saved_state, outputs.digest);
  });
}

Status Match::commit_produced_frame(Frame& frame, const Frame& outputs,
                                    const ViewerMask& read_round_trips, Bytes& saved_state,
                                    const std::optional<SavedStateDigest>& digest) {
  MatchState& state = parts_->state;
  std::erase_if(frame.round_trips, [&](const FrameRoundTrip& entry) {
    return !has_viewer(read_round_trips, entry.player);
  });
  frame.events = outputs.events;
  frame.event_payloads = outputs.event_payloads;
  frame.is_last = outputs.is_last;
  frame.result = outputs.result;
  frame.requested_level = outputs.requested_level;
  frame.command_receipts.resize(outputs.command_receipts.size());
  for (std::size_t index = 0; index < frame.command_receipts.size(); ++index) {
    frame.command_receipts[index].reply = outputs.command_receipts[index].reply;
  }
  frame.state_change = outputs.state_change;
  TICKWIRE_RETURN_IF_ERROR(record_state(frame, saved_state, digest));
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
  if (frame.kind == FrameKind::kFullState) {
    parts_->codec.record_full_state(frame);
  }
  return {};
}

Status Match::record_state(Frame& frame, Bytes& saved_state,
                           const std::optional<SavedStateDigest>& digest) {
  MatchState& state = parts_->state;
  if (frame.kind != FrameKind::kInput) {
    Status status = digest ? validate_saved_size(digest->size, frame.tick)
                           : parts_->codec.record_change(saved_state, frame);
    if (status.is_ok()) {
      frame.state_hash = state.compute_state_frame_hash(frame);
    }
    if (status.is_ok() || !is_deterministic()) {
      return status;
    }
    frame.kind = FrameKind::kInput;
  }
  frame.state_change.clear();
  frame.state_hash = state.hash_input_tick(frame, saved_state, digest);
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

template <class Step>
Status Match::repeat_frame(const Frame& frame, Step step) {
  thread_local Frame copy;
  TICKWIRE_RETURN_IF_ERROR(validate_order(frame));
  copy = frame;
  copy.first_event = get_event_log().get_next_sequence();
  TICKWIRE_RETURN_IF_ERROR(step(copy));
  if (copy.seat_changes.size() != frame.seat_changes.size() ||
      copy.inputs.size() != frame.inputs.size()) {
    return make_error(StatusCode::kDataLoss, "tick {}: a change or an input does not fit its seat",
                      frame.tick);
  }
  return {};
}

Status Match::simulate_frame(const Frame& frame) {
  return run_step([&]() -> Status {
    Simulation& simulation = parts_->simulation;
    const auto run_tick = [&](Frame& copy) {
      TICKWIRE_RETURN_IF_ERROR(prepare_game(/*requires_equal_bytes=*/true));
      return simulation.run_tick(copy, /*is_primary=*/false);
    };
    TICKWIRE_RETURN_IF_ERROR(repeat_frame(frame, run_tick));
    TICKWIRE_RETURN_IF_ERROR(commit_simulated_frame(
        frame, simulation.get_outputs(),
        needs_saved_state(frame) ? simulation.save_game() : empty_saved_state));
    simulation.finish_tick();
    return {};
  });
}

Status Match::simulate_frame(const Frame& frame, TickOutputs& outputs) {
  return run_step([&]() -> Status {
    TICKWIRE_RETURN_IF_ERROR(repeat_frame(
        frame, [&](Frame& copy) { return parts_->codec.apply_outputs(copy, outputs); }));
    outputs.frame.tick = frame.tick;
    outputs.frame.term = frame.term;
    return commit_simulated_frame(frame, outputs.frame, outputs.saved_state, outputs.digest);
  });
}

Status Match::commit_simulated_frame(const Frame& frame, const Frame& outputs, Bytes& saved_state,
                                     const std::optional<SavedStateDigest>& digest) {
  MatchState& state = parts_->state;
  if (outputs.requested_level != frame.requested_level) {
    return make_error(StatusCode::kDataLoss,
                      "tick {}: the game requested another level than the primary's", frame.tick);
  }
  if (frame.kind != FrameKind::kInput) {
    state.private_state.set_bytes(saved_state);
  }
  TICKWIRE_RETURN_IF_ERROR(MatchState::verify_hash(
      frame, frame.kind == FrameKind::kInput ? state.hash_input_tick(outputs, saved_state, digest)
                                             : state.compute_state_frame_hash(outputs)));
  // The events of a version 1 frame lack the members of groups.
  state.append_events(outputs);
  state.commit_tick(frame);
  return {};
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
  return is_game_unused() ? simulation.restore_game(requires_equal_bytes) : Status();
}

void Match::set_error(Status error) {
  if (error_.is_ok()) {
    error_ = std::move(error);
  }
}

bool Match::has_saved_state() const { return error_.is_ok() && parts_->state.has_saved_state; }

std::size_t Match::get_last_saved_size() const { return parts_->state.private_state.get_size(); }

void Match::set_saved_state(ByteSpan saved_state) {
  parts_->state.private_state.set_bytes(saved_state);
  parts_->state.has_saved_state = true;
}

void Match::set_large_saved_state(SharedBytes saved_state) {
  parts_->state.private_state.set_large_bytes(std::move(saved_state));
  parts_->state.has_saved_state = true;
}

SharedBytes Match::take_stale_saved_state() {
  MatchState& state = parts_->state;
  return state.has_saved_state ? nullptr : state.private_state.take_large_bytes();
}

StateSection Match::save_state_section() const {
  return parts_->state.save_section(get_private_bytes());
}

void Match::set_game_traits(MatchSetup setup) { parts_->simulation.replace_game(std::move(setup)); }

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
  if (state.has_saved_state) {
    return state.private_state.get_bytes();
  }
  check(parts_->simulation.get_setup().game != nullptr,
        "the match lacks the saved state of its tick");
  return parts_->simulation.save_game();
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

const std::map<TypeId, std::size_t>& Match::get_capacities() const {
  return parts_->simulation.get_setup().capacities;
}

void Match::prefetch_state() const { prefetch_object(parts_->state); }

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

const LevelState& Match::get_levels() const { return parts_->state.levels; }

std::size_t Match::count_free_seats() const {
  return get_seat_table().count_free_seats(get_tick() + 1);
}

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

void Match::set_log_handler(GameLogHandler handler) {
  parts_->simulation.set_log_handler(std::move(handler));
}

}  // namespace tickwire

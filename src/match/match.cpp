#include "match/match.h"

#include <algorithm>
#include <atomic>
#include <exception>

#include "common/error.h"
#include "match/simulation.h"

namespace tickwire {
namespace {

thread_local std::atomic<const Match*> executing_match = nullptr;

// A signal handler that sees a match here may use everything else on this thread.
void set_executing_match(const Match* match) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  executing_match.store(match, std::memory_order_relaxed);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

// Returns the result of `function`, or the exception of the game as an error.
template <class Function>
auto catch_game_exception(Function function) -> decltype(function()) {
  try {
    return function();
  } catch (const std::exception& exception) {
    return make_error(StatusCode::kInternal, "the game threw an exception: {}", exception.what());
  } catch (...) {
    return make_error(StatusCode::kInternal, "the game threw an exception of an unknown type");
  }
}

void normalize_inputs(Simulation& simulation, std::vector<FrameInput>& inputs) {
  std::erase_if(inputs, [&](const FrameInput& entry) {
    return !simulation.get_seat_table().is_occupied(entry.player);
  });
  if (!std::ranges::is_sorted(inputs, {}, &FrameInput::player)) {
    // Unlike a stable sort, this does not allocate.
    std::ranges::sort(inputs, {}, [](const FrameInput& entry) {
      return std::pair(entry.player, entry.sequence);
    });
  }
  const auto& fields = simulation.get_world().get_schema().get_input_fields();
  for (FrameInput& entry : inputs) {
    if (entry.command) {
      entry.input = {};
      entry.view_time = {};
      continue;
    }
    entry.view_time = simulation.get_rewind_history().clamp_time(entry.view_time);
    for (std::size_t index = 0; index < kMaxInputFieldCount; ++index) {
      std::int32_t& value = entry.input.values[index];
      value = index < fields.size() ? std::clamp(value, fields[index].min, fields[index].max) : 0;
    }
  }
}

}  // namespace

Match::Match(std::unique_ptr<Simulation> simulation) : simulation_(std::move(simulation)) {}

Match::~Match() = default;

Result<std::unique_ptr<Match>> Match::create(const GameDefinition& game, const MatchSpec& spec) {
  return catch_game_exception([&]() -> Result<std::unique_ptr<Match>> {
    auto simulation = Simulation::create(game, spec);
    TICKWIRE_RETURN_IF_ERROR(simulation);
    TICKWIRE_RETURN_IF_ERROR((*simulation)->start());
    return std::unique_ptr<Match>(new Match(std::move(*simulation)));
  });
}

Result<std::unique_ptr<Match>> Match::load(const GameDefinition& game, ByteSpan checkpoint) {
  return catch_game_exception([&]() -> Result<std::unique_ptr<Match>> {
    const Result<Checkpoint> decoded = decode_checkpoint(checkpoint);
    TICKWIRE_RETURN_IF_ERROR(decoded);
    auto simulation = Simulation::create(game, decoded->header.spec);
    TICKWIRE_RETURN_IF_ERROR(simulation);
    TICKWIRE_RETURN_IF_ERROR((*simulation)->load(*decoded));
    return std::unique_ptr<Match>(new Match(std::move(*simulation)));
  });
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

Status Match::produce_frame(Frame& frame, bool is_primary) {
  return run_step([&]() -> Status {
    check(frame.tick == get_tick() + 1 && !is_over(), "the frame does not follow the match's tick");
    const EventLog& events = get_event_log();
    frame.first_event = events.get_next_sequence();
    simulation_->begin_tick(frame, is_primary);
    for (auto change = frame.seat_changes.begin(); change != frame.seat_changes.end();) {
      change =
          simulation_->apply_seat_change(*change) ? change + 1 : frame.seat_changes.erase(change);
    }
    normalize_inputs(*simulation_, frame.inputs);
    TICKWIRE_RETURN_IF_ERROR(simulation_->complete_tick(frame));
    simulation_->commit_tick(frame);

    simulation_->remove_unread_round_trips(frame);
    frame.events.clear();
    frame.event_payloads.clear();
    for (auto sequence = frame.first_event; sequence < events.get_next_sequence(); ++sequence) {
      frame.add_event(events.get_event(sequence));
    }
    frame.is_last = is_over();
    frame.result = get_result();
    frame.state_hash = get_state_hash();
    return {};
  });
}

Status Match::apply_frame(const Frame& frame) {
  return run_step([&]() -> Status {
    if (frame.tick != get_tick() + 1 || is_over()) {
      return make_error(StatusCode::kDataLoss, "frame {} does not follow tick {}{}", frame.tick,
                        get_tick(), is_over() ? ", which was the last" : "");
    }
    simulation_->begin_tick(frame, false);
    for (const SeatChange& change : frame.seat_changes) {
      if (!simulation_->apply_seat_change(change)) {
        return make_error(StatusCode::kDataLoss, "tick {}: a change does not fit seat {}",
                          frame.tick, change.player);
      }
    }
    TICKWIRE_RETURN_IF_ERROR(simulation_->complete_tick(frame));
    if (get_state_hash() != frame.state_hash) {
      return make_error(StatusCode::kDataLoss,
                        "tick {}: the state hash is {:016x}, but the primary's was {:016x}",
                        frame.tick, get_state_hash(), frame.state_hash);
    }
    simulation_->commit_tick(frame);
    return {};
  });
}

Result<Bytes> Match::save_checkpoint() const {
  TICKWIRE_RETURN_IF_ERROR(error_);
  return catch_game_exception(
      [&]() -> Result<Bytes> { return simulation_->save(get_event_log()); });
}

Result<Bytes> Match::save_update(EventSequence first_event) const {
  TICKWIRE_RETURN_IF_ERROR(error_);
  if (first_event == 0 || first_event > get_event_log().get_next_sequence()) {
    return make_error(StatusCode::kInvalidArgument, "first_event ({}) must be from 1 to {}",
                      first_event, get_event_log().get_next_sequence());
  }
  return catch_game_exception(
      [&]() -> Result<Bytes> { return simulation_->save(get_event_log().copy_tail(first_event)); });
}

Status Match::apply_update(const GameDefinition& game, ByteSpan update) {
  return run_step([&]() -> Status {
    const Result<Checkpoint> checkpoint = decode_checkpoint(update);
    TICKWIRE_RETURN_IF_ERROR(checkpoint);
    return simulation_->load_update(game, *checkpoint);
  });
}

Result<Bytes> Match::save_private_state() const {
  return catch_game_exception([&]() -> Result<Bytes> { return simulation_->save_private_state(); });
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

const MatchSpec& Match::get_spec() const { return simulation_->get_header().spec; }

Tick Match::get_tick() const { return simulation_->get_header().tick; }

Term Match::get_term() const { return simulation_->get_header().term; }

std::uint64_t Match::get_state_hash() const { return simulation_->get_header().state_hash; }

const World& Match::get_world() const { return simulation_->get_world(); }

const std::shared_ptr<const RelevanceRule>& Match::get_relevance_rule() const {
  return simulation_->get_relevance_rule();
}

const SeatTable& Match::get_seat_table() const { return simulation_->get_seat_table(); }

const EventLog& Match::get_event_log() const { return simulation_->get_event_log(); }

bool Match::is_over() const { return simulation_->get_header().is_over; }

const std::string& Match::get_result() const { return simulation_->get_header().result; }

bool Match::is_executing() const { return executing_match == this; }

bool Match::is_executing_on_this_thread() { return executing_match != nullptr; }

PlayerIndex Match::get_executing_player() const { return simulation_->get_executing_player(); }

void Match::set_crash_hook(CrashHook hook) { simulation_->set_crash_hook(std::move(hook)); }

void Match::set_log_handler(GameLogHandler handler) {
  simulation_->set_log_handler(std::move(handler));
}

}  // namespace tickwire

#include "node/replica/match_runner.h"

#include "common/error.h"
#include "match/match_id.h"
#include "node/broadcast/broadcast_publisher.h"
#include "node/replica/recent_crashes.h"

namespace tickwire {

bool is_match_unused(const Match& match, Tick tick) {
  const MatchSpec& spec = match.get_spec();
  return !match.get_seat_table().has_had_client() &&
         !match.get_command_table().has_applied_command() &&
         tick >= static_cast<Tick>(kUnusedMatchTimeout / 1s * spec.tick_rate) &&
         is_generated_match_id(spec.match_id) &&
         std::ranges::none_of(match.get_seat_table().get_reservations(),
                              [&](const auto& entry) { return entry.second > tick; });
}

MatchRunner::MatchRunner(WorkerContext& context, ClientGateway& gateway, ReplicaId replica_id,
                         std::unique_ptr<Match> match, Bytes checkpoint,
                         std::function<void()> handle_game_activity)
    : context_(context),
      match_(match.release(), {&context.background}),
      sessions_(gateway, *match_, replica_id, context.get_now()),
      game_(context, *match_, sessions_, std::move(handle_game_activity)),
      events_(context, replica_id, *match_),
      journal_(context, replica_id),
      tick_(match_->get_tick()) {
  journal_.append_start(std::move(checkpoint), tick_, !events_.has_history());
  if (match_->get_spec().broadcast) {
    broadcast_ = std::make_shared<BroadcastPublisher>(context, *match_);
  }
}

// Without a standby, only the saved state of the last tick lets the match survive a crash. It comes
// with the tick's outputs, because a crash in a request of its own would follow the tick's commit.
bool MatchRunner::retains_saved_state() const {
  return match_->get_spec().standby_count == 0 &&
         match_->get_last_saved_size() <= kMaxSavedStateBytes;
}

void MatchRunner::fill_frame(Frame& frame, std::span<const GameCrash> crashes) {
  frame_kind_policy_.select_kind(frame);
  backend_queue_.fill_frame(frame, crashes);
  sessions_.fill_frame(frame, context_.get_now());
  frame.has_end_request |= frame.seat_changes.empty() && frame.backend_commands.empty() &&
                           frame.reservations.empty() && is_match_unused(*match_, frame.tick);
  match_->add_ai_players(frame);
  match_->prepare_frame(frame);
}

void MatchRunner::refuse_crashing_joins(Frame& frame, std::span<const GameCrash> crashes) {
  std::erase_if(frame.seat_changes, [&](const SeatChange& change) {
    const bool is_refused = change.kind == SeatChange::Kind::kJoin &&
                            (has_crash(crashes, CrashSite::kJoin, change.player_id) ||
                             has_crash(crashes, CrashSite::kInput, change.player_id));
    if (is_refused) {
      sessions_.refuse_join(change.session, DisconnectReason::kCrashedGame);
    }
    return is_refused;
  });
}

// The cancelled reservation revokes the player's tokens, as a kick does.
void MatchRunner::evict_crashing_player(Frame& frame, const GameCrash& crash) const {
  const std::span<const Seat> seats = match_->get_seat_table().get_seats();
  for (std::size_t index = 0; index < seats.size(); ++index) {
    const Seat& seat = seats[index];
    const auto player = static_cast<PlayerIndex>(index);
    if (seat.state == SeatState::kFree ||
        (player != crash.player && !has_crash({&crash, 1}, CrashSite::kInput, seat.player_id))) {
      continue;
    }
    std::erase_if(frame.seat_changes,
                  [&](const SeatChange& change) { return change.player == player; });
    frame.seat_changes.push_back({.kind = SeatChange::Kind::kLeave,
                                  .player = player,
                                  .leave_reason = LeaveReason::kCrashedGame});
    if (seat.has_client()) {
      frame.reservations.push_back({seat.player_id, 0});
    }
  }
}

void MatchRunner::return_backend_requests(PlayerIndex crash_key) {
  if (started_frame_) {
    backend_queue_.return_requests(*started_frame_, crash_key);
  }
}

void MatchRunner::start_frame(Term term, bool is_catching_up, std::span<const GameCrash> crashes) {
  Frame& frame = context_.scratch.frame;
  if (started_frame_) {
    frame = *std::exchange(started_frame_, std::nullopt);
  } else {
    frame.reset(tick_ + 1, term);
    frame.is_catching_up = is_catching_up;
    fill_frame(frame, crashes);
  }
  frame.level_outcome = std::exchange(level_outcome_, std::nullopt);
  refuse_crashing_joins(frame, crashes);
  for (const GameCrash& crash : crashes) {
    if (crash.tick != tick_) {
      continue;
    }
    // The former primary needs the saved state for its next instance.
    if (!match_->has_saved_state() && frame.kind == FrameKind::kInput) {
      frame.kind = FrameKind::kState;
    }
    evict_crashing_player(frame, crash);
  }
  Bytes& bytes = context_.scratch.bytes;
  bytes.clear();
  encode_frame(frame, bytes);
  const TimePoint start_time = context_.io.read_clock();
  game_.start_tick({bytes, /*is_primary=*/true,
                    match_->needs_saved_state(frame) || retains_saved_state(),
                    /*skips_selection=*/game_.has_custom_rule() &&
                        !sessions_.may_next_tick_have_snapshots(context_.get_now())});
  start_duration_ = context_.io.read_clock() - start_time;
  if (!game_.has_tick_outputs()) {
    started_frame_ = frame;
  }
}

// The simulator and fault injection add their costs in `record_work`.
Status MatchRunner::finish_frame(Term term) {
  WorkerIo& io = context_.io;
  Frame& frame = context_.scratch.frame;
  if (started_frame_) {
    frame = *std::exchange(started_frame_, std::nullopt);
  }
  frame.term = term;
  sessions_.prepare_tick();
  const TimePoint start_time = io.read_clock() - start_duration_ - game_.get_concurrent_time();
  TimePoint step_end_time;
  Duration game_time{};
  Status status = game_.finish_tick([&](TickOutputs& outputs) {
    game_time = outputs.duration;
    const bool is_saved_state_unhashed =
        !match_->needs_saved_state(frame) && retains_saved_state() && !outputs.digest;
    const Bytes saved_state =
        is_saved_state_unhashed ? std::exchange(outputs.saved_state, {}) : Bytes();
    TICKWIRE_RETURN_IF_ERROR(
        match_->produce_frame(frame, outputs, [&] { step_end_time = io.read_clock(); }));
    if (is_saved_state_unhashed) {
      match_->set_saved_state(saved_state);
    }
    return Status();
  });
  if (!status.is_ok()) {
    backend_queue_.record_failed_tick(frame.tick);
    return status;
  }
  record_state_work(frame);
  const TimePoint encode_end_time = io.read_clock();
  io.record_work(WorkKind::kMatchTick, 1);
  const Duration added_time = io.read_clock() - encode_end_time;
  TickCost cost{.step_time = step_end_time - start_time + added_time,
                .encode_time = encode_end_time - step_end_time};
  if (game_time > 0s) {  // The game's process reports it, so it may have any value.
    cost.game_time = std::min(game_time, step_end_time - start_time) + added_time;
  }
  frame_kind_policy_.record_frame(frame, cost);
  backend_queue_.record_replies(frame);
  finish_tick();
  context_.scratch.bytes.clear();
  encode_frame(frame, context_.scratch.bytes);
  context_.scratch.hints.clear();
  sessions_.write_hints(context_.scratch.hints);
  return {};
}

void MatchRunner::cancel_frame() {
  started_frame_.reset();
  game_.cancel_requests();
}

void MatchRunner::produce_abort_frame(Term term, MatchAbort abort) {
  if (started_frame_) {
    backend_queue_.record_failed_tick(started_frame_->tick);
  }
  cancel_frame();
  Frame& frame = context_.scratch.frame;
  frame = match_->produce_abort_frame(term, std::move(abort));
  tick_ = frame.tick;
  context_.scratch.bytes.clear();
  encode_frame(frame, context_.scratch.bytes);
  context_.scratch.hints.clear();
}

// An input frame fails if the match has failed, or has lost its game.
bool MatchRunner::can_apply_frame(FrameKind kind) const {
  if (game_.is_tick_started()) {
    return game_.has_tick_outputs();
  }
  return kind != FrameKind::kInput || game_.is_ready() || game_.is_lost() || match_->has_failed();
}

Status MatchRunner::apply_frame(ByteSpan frame_bytes) {
  Frame& frame = context_.scratch.frame;
  TICKWIRE_RETURN_IF_ERROR(decode_frame(frame_bytes, frame));
  if (frame.kind == FrameKind::kAbort) {  // No client gets a snapshot of its tick.
    TICKWIRE_RETURN_IF_ERROR(match_->apply_frame(frame));
    tick_ = frame.tick;
    return {};
  }
  if (game_.is_tick_started() || frame.kind == FrameKind::kInput ||
      (!frame.has_diverged && can_simulate_state_frame() && game_.is_ready())) {
    return simulate_frame(frame, frame_bytes);
  }
  game_.discard_used_instance();
  sessions_.prepare_tick();
  TICKWIRE_RETURN_IF_ERROR(match_->apply_frame(frame));
  record_state_work(frame);
  finish_tick();
  return {};
}

Status MatchRunner::simulate_frame(const Frame& frame, ByteSpan frame_bytes) {
  if (!game_.is_tick_started()) {
    match_->set_error(match_->validate_order(frame));
    if (!game_.is_ready()) {
      match_->set_error(make_error(StatusCode::kDataLoss,
                                   "the game's state of tick {} was lost with its process", tick_));
    }
    TICKWIRE_RETURN_IF_ERROR(match_->get_error());
    // The primary has not waited for the load of a replica that was not listed yet.
    if (frame.level_outcome == LevelOutcome() && !game_.require_requested_level()) {
      return {};
    }
    game_.start_tick({frame_bytes, /*is_primary=*/false, match_->needs_saved_state(frame)});
  }
  if (game_.has_tick_outputs()) {
    sessions_.prepare_tick();
    TICKWIRE_RETURN_IF_ERROR(game_.finish_tick(
        [&](TickOutputs& outputs) { return match_->simulate_frame(frame, outputs); }));
    context_.io.record_work(WorkKind::kMatchTick, 1);
    record_state_work(frame);
    finish_tick();
  }
  return {};
}

// A deterministic game that has run stays current, and the replica able to lead, until an unused
// instance has been loaded.
bool MatchRunner::can_simulate_state_frame() const {
  return match_->is_deterministic() && !match_->has_diverged() && game_.is_current();
}

bool MatchRunner::is_simulating() const {
  return !match_->uses_state_frames() || can_simulate_state_frame();
}

Status MatchRunner::recover_frame(ByteSpan frame_bytes) {
  Frame& frame = context_.scratch.frame;
  TICKWIRE_RETURN_IF_ERROR(decode_frame(frame_bytes, frame));
  game_.discard_used_instance();
  TICKWIRE_RETURN_IF_ERROR(match_->recover_frame(frame));
  if (match_->get_tick() == frame.tick) {
    record_state_work(frame);
    finish_tick();
  }
  return {};
}

void MatchRunner::finish_tick() {
  tick_ = match_->get_tick();
  sessions_.record_tick(context_.get_now());
  if (broadcast_) {
    broadcast_->record_tick(*match_);
  }
}

void MatchRunner::publish_broadcast(Tick saved_tick, bool is_aborted) {
  if (broadcast_) {
    broadcast_->record_saved_tick(saved_tick);
    if (is_aborted) {
      broadcast_->record_abort();
    }
  }
}

void MatchRunner::record_state_work(const Frame& frame) {
  if (frame.kind != FrameKind::kInput) {
    context_.io.record_work(WorkKind::kStateFrame, 1);
    context_.io.record_work(WorkKind::kStateDeltaByte, frame.state_change.count_delta_bytes());
  }
}

}  // namespace tickwire

#include "node/replica/match_runner.h"

#include "match/match_id.h"
#include "node/replica/game_log_events.h"

namespace tickwire {

bool is_match_unused(const Match& match, Tick tick) {
  const MatchSpec& spec = match.get_spec();
  return match.get_seat_table().get_change_count() == 0 &&
         !match.get_command_table().has_applied_command() &&
         tick >= static_cast<Tick>(kUnusedMatchTimeout / 1s * spec.tick_rate) &&
         is_generated_match_id(spec.match_id);
}

MatchRunner::MatchRunner(WorkerContext& context, ClientGateway& gateway, ReplicaId replica_id,
                         std::unique_ptr<Match> match, ByteSpan checkpoint)
    : context_(context),
      match_(match.release(), {&context.background}),
      sessions_(gateway, *match_, replica_id, context.get_now()),
      events_(context, replica_id, *match_),
      journal_(context, replica_id),
      tick_(match_->get_tick()) {
  match_->set_crash_hook(context.options.crash_hook);
  report_game_log(context, *match_);
  journal_.append_start(checkpoint, tick_, !events_.has_history());
}

Status MatchRunner::produce_frame(Term term, bool is_catching_up) {
  auto& [frame, frame_bytes, hints] = context_.scratch;
  frame.reset(tick_ + 1, term);
  frame.is_catching_up = is_catching_up;
  frame_kind_policy_.select_kind(frame);
  // Removals come first, so that they cannot hit a player who takes the seat in the same frame.
  for (const PlayerIndex player : evicted_players_) {
    frame.seat_changes.push_back({.kind = SeatChange::Kind::kLeave,
                                  .player = player,
                                  .leave_reason = LeaveReason::kCrashedGame});
  }
  evicted_players_.clear();
  backend_queue_.fill_frame(frame);
  sessions_.fill_frame(frame, context_.get_now());
  frame.has_end_request |= frame.seat_changes.empty() && frame.backend_commands.empty() &&
                           is_match_unused(*match_, frame.tick);
  sessions_.prepare_tick();
  if (Status status = run_timed_step(frame); !status.is_ok()) {
    backend_queue_.record_failed_tick(frame.tick);
    return status;
  }
  backend_queue_.record_replies(frame);
  finish_tick();
  frame_bytes.clear();
  encode_frame(frame, frame_bytes);
  hints.clear();
  sessions_.write_hints(hints);
  return {};
}

void MatchRunner::produce_abort_frame(Term term, MatchAbort abort) {
  auto& [frame, frame_bytes, hints] = context_.scratch;
  frame = match_->produce_abort_frame(term, std::move(abort));
  tick_ = frame.tick;
  frame_bytes.clear();
  encode_frame(frame, frame_bytes);
  hints.clear();
}

// The simulator and fault injection add their costs in `record_work`.
Status MatchRunner::run_timed_step(Frame& frame) {
  WorkerIo& io = context_.io;
  const TimePoint start_time = io.read_clock();
  TimePoint step_end_time;
  TICKWIRE_RETURN_IF_ERROR(
      match_->produce_frame(frame, /*is_primary=*/true, [&] { step_end_time = io.read_clock(); }));
  record_state_work(frame);
  const Duration encode_time = io.read_clock() - step_end_time;
  io.record_work(WorkKind::kMatchTick, 1);
  frame_kind_policy_.record_frame(
      frame, {.step_time = io.read_clock() - start_time - encode_time, .encode_time = encode_time});
  return {};
}

Status MatchRunner::apply_frame(ByteSpan frame_bytes) {
  Frame& frame = context_.scratch.frame;
  TICKWIRE_RETURN_IF_ERROR(decode_frame(frame_bytes, frame));
  if (frame.kind == FrameKind::kAbort) {  // No client gets a snapshot of its tick.
    TICKWIRE_RETURN_IF_ERROR(match_->apply_frame(frame));
    tick_ = frame.tick;
    return {};
  }
  sessions_.prepare_tick();
  const bool is_simulated =
      frame.kind == FrameKind::kInput || (!frame.has_diverged && can_simulate_state_frame());
  TICKWIRE_RETURN_IF_ERROR(is_simulated ? match_->simulate_frame(frame)
                                        : match_->apply_frame(frame));
  if (is_simulated) {
    context_.io.record_work(WorkKind::kMatchTick, 1);
  }
  record_state_work(frame);
  finish_tick();
  return {};
}

// A deterministic game that has run stays current, and the replica able to lead, until an unused
// instance has been loaded.
bool MatchRunner::can_simulate_state_frame() const {
  return match_->is_deterministic() && !match_->has_diverged() && !match_->is_game_unused() &&
         !match_->is_game_outdated();
}

bool MatchRunner::is_simulating() const {
  return !match_->uses_state_frames() || can_simulate_state_frame();
}

Status MatchRunner::recover_frame(ByteSpan frame_bytes) {
  Frame& frame = context_.scratch.frame;
  TICKWIRE_RETURN_IF_ERROR(decode_frame(frame_bytes, frame));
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
}

void MatchRunner::record_state_work(const Frame& frame) {
  if (frame.kind != FrameKind::kInput) {
    context_.io.record_work(WorkKind::kStateFrame, 1);
    context_.io.record_work(WorkKind::kStateDeltaByte, frame.state_change.count_delta_bytes());
  }
}

}  // namespace tickwire

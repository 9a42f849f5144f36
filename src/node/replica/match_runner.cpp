#include "node/replica/match_runner.h"

#include "node/replica/game_log_events.h"

namespace tickwire {

MatchRunner::MatchRunner(WorkerContext& context, ClientGateway& gateway, ReplicaId replica_id,
                         std::unique_ptr<Match> match, ByteSpan checkpoint)
    : context_(context),
      match_(match.release(), {&context.background}),
      sessions_(gateway, *match_, replica_id, context.get_now()),
      journal_(context, replica_id),
      tick_(match_->get_tick()) {
  match_->set_crash_hook(context.options.crash_hook);
  report_game_log(context, *match_);
  journal_.append_start(checkpoint, tick_);
}

Status MatchRunner::produce_frame(Term term, bool is_catching_up) {
  auto& [frame, frame_bytes, hints] = context_.scratch;
  frame.reset(tick_ + 1, term);
  frame.is_catching_up = is_catching_up;
  // Removals come first, so that they cannot hit a player who takes the seat in the same frame.
  if (evicted_player_ != kNoPlayer) {
    frame.seat_changes.push_back({.kind = SeatChange::Kind::kLeave,
                                  .player = std::exchange(evicted_player_, kNoPlayer),
                                  .leave_reason = LeaveReason::kCrashedGame});
  }
  backend_queue_.fill_frame(match_->get_seat_table(), frame);
  sessions_.fill_frame(frame, context_.get_now());
  sessions_.prepare_tick();
  TICKWIRE_RETURN_IF_ERROR(match_->produce_frame(frame));
  finish_tick();
  frame_bytes.clear();
  encode_frame(frame, frame_bytes);
  hints.clear();
  sessions_.write_hints(hints);
  return {};
}

Status MatchRunner::apply_frame(ByteSpan frame_bytes) {
  Frame& frame = context_.scratch.frame;
  TICKWIRE_RETURN_IF_ERROR(decode_frame(frame_bytes, frame));
  sessions_.prepare_tick();
  TICKWIRE_RETURN_IF_ERROR(match_->apply_frame(frame));
  finish_tick();
  return {};
}

void MatchRunner::finish_tick() {
  tick_ = match_->get_tick();
  sessions_.record_tick(context_.get_now());
  context_.io.record_work(WorkKind::kMatchTick, 1);
}

}  // namespace tickwire

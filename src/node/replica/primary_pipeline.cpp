#include "node/replica/primary_pipeline.h"

#include <algorithm>

#include "common/error.h"
#include "transport/admission.h"

namespace tickwire {
namespace {

// A longer stall moves the schedule instead of being caught up.
constexpr Duration kMaxCatchUp = 2s;
constexpr Duration kMaxReplicationSilence = 500ms;
// A primary that lacks CPU time skips snapshots, but keeps this mean interval. The margin lets
// clients make up for those that their links have skipped.
constexpr Duration kRequiredEncodeInterval = Duration(1s) / kMinSnapshotRate * 9 / 10;
// It makes up for the encodes that it has missed in kMaxEncodeDeficit, kMakeUpInterval apart.
constexpr Duration kMaxEncodeDeficit = 500ms;
constexpr Duration kMakeUpInterval = Duration(1s) / kMinSnapshotRate / 2;

}  // namespace

bool PrimaryPipeline::update_leadership() {
  if (replica_.get_role() != ReplicaRole::kPrimary ||
      runner_.get_tick() < replica_.get_last_tick()) {
    // A handover can be decided while the last snapshots still wait for the fsync of their events.
    if (is_leading() && is_release_pending_ && replica_.get_role() == ReplicaRole::kStandby) {
      release_output();
    }
    if (std::exchange(term_, 0) != 0) {
      runner_.cancel_frame();
      runner_.get_sessions().become_standby();
      runner_.get_backend_queue().cancel_requests();
      cancel();
    }
    return false;
  }
  if (term_ == 0) {
    runner_.get_game().request_baseline_masks();
  }
  const bool is_new_term = std::exchange(term_, replica_.get_term()) != replica_.get_term();
  if (is_new_term) {
    frame_timer_ = {};
    last_replication_time_ = last_encode_time_ = required_encode_time_ = context_.get_now();
    runner_.get_sessions().become_primary(term_, replica_.get_start_time(), context_.get_now());
  }
  frame_timer_.finish_round_trips(replica_, context_);
  if (const Tick tick = replica_.get_replicated_tick();
      std::exchange(replicated_tick_, tick) < tick) {
    record_tick_delay(TickStage::kReplicated, tick);
  }
  runner_.get_backend_queue().confirm_requests(replica_.get_saved_tick(),
                                               replica_.get_common_tick());
  is_release_pending_ |= is_new_term || replica_.get_replicated_tick() > released_tick_ ||
                         count_events_through(replica_.get_saved_tick()) > released_event_count_;
  return is_new_term;
}

void PrimaryPipeline::start_tick(std::span<const GameCrash> crashes) {
  const TimePoint now = context_.get_now();
  if (const Duration stall = now - get_next_tick_time(); stall > kMaxCatchUp) {
    replica_.set_start_time(replica_.get_start_time() + stall);
    runner_.get_sessions().become_primary(term_, replica_.get_start_time(), now);
    context_.io.report_event(
        {NodeEventKind::kScheduleReset, now, runner_.get_match().get_spec().match_id, term_,
         runner_.get_tick(),
         fmt::format("the schedule moved by {:.0f} ms", to_milliseconds(stall))});
  }
  tick_start_time_ = now;
  tick_start_delay_ = now - get_next_tick_time();
  context_.io.record_tick_delay(TickStage::kStarted, tick_start_delay_);
  runner_.start_frame(term_, replica_.get_tick_time(runner_.get_tick() + 2) <= now, crashes);
}

Status PrimaryPipeline::finish_tick() {
  const int tick_rate = runner_.get_match().get_spec().tick_rate;
  TICKWIRE_RETURN_IF_ERROR(runner_.finish_frame(term_));
  const Frame& frame = runner_.get_frame();
  append_produced_frame();
  if (runner_.get_frame_kind_policy().lacks_full_state(frame)) {
    replica_.refuse_full_state(context_.get_now());
  }
  is_encode_required_ =
      frame.is_last || (tick_rate <= kMinSnapshotRate &&
                        tick_start_delay_ < get_tick_offset(kMaxLateSnapshotCount, tick_rate));
  is_encode_pending_ = !frame.is_catching_up || is_encode_required_;
  is_tick_running_ = true;
  return {};
}

void PrimaryPipeline::append_abort_frame(MatchAbort abort) {
  is_tick_running_ = is_encode_pending_ = false;
  runner_.produce_abort_frame(term_, std::move(abort));
  append_produced_frame();
}

void PrimaryPipeline::append_produced_frame() {
  const ByteSpan bytes = runner_.get_frame_bytes();
  const FrameHeader header = peek_frame(bytes).value_or(FrameHeader());
  runner_.get_journal().append_frame(bytes, header.is_urgent());
  replica_.append_frame(bytes, {header.is_urgent(), header.is_last}, runner_.get_hints(),
                        context_.get_now());
}

void PrimaryPipeline::record_tick_end() {
  if (!std::exchange(is_tick_running_, false)) {
    return;
  }
  // Of the ticks of one slice, only the newest is encoded.
  const bool has_next_tick = context_.is_simulation_slice_open && replica_.can_append_frame() &&
                             get_next_tick_time() <= context_.get_now();
  is_encode_required_ |=
      !has_next_tick &&
      tick_start_time_ >= std::max(required_encode_time_, last_encode_time_ + kMakeUpInterval);
  is_encode_pending_ |= is_encode_required_;
  if (is_encode_pending_) {
    // Round trips start here, and not at the tick's start, so that they exclude the game's step.
    frame_timer_.start_round_trips(replica_, context_.get_now());
  }
}

// Without a next tick, as in a handover, no later snapshot would replace this one.
MatchTask::Urgency PrimaryPipeline::get_encode_urgency() const {
  using enum MatchTask::Urgency;
  if (is_encode_required_ || !replica_.can_append_frame()) {
    return kRequired;
  }
  return has_dropped_encode_ ? kAfterDrop : kNormal;
}

bool PrimaryPipeline::drop_expired_encode() {
  if (get_encode_urgency() == MatchTask::Urgency::kRequired ||
      context_.get_now() < get_next_tick_time()) {
    return false;
  }
  is_encode_pending_ = false;
  has_dropped_encode_ = true;
  return true;
}

Result<std::size_t> PrimaryPipeline::encode_snapshots() {
  is_encode_pending_ = has_dropped_encode_ = false;
  is_release_pending_ |= released_tick_ >= runner_.get_tick();
  Result<std::size_t> snapshot_count = runner_.get_sessions().encode_snapshots(context_.get_now());
  if (snapshot_count.is_ok()) {
    context_.io.record_work(WorkKind::kSnapshotEncode, *snapshot_count);
  }
  if (snapshot_count.is_ok() && *snapshot_count > 0) {
    last_encode_time_ = tick_start_time_;
    required_encode_time_ =
        std::clamp(required_encode_time_, tick_start_time_ - kMaxEncodeDeficit, tick_start_time_) +
        kRequiredEncodeInterval;
  }
  return snapshot_count;
}

void PrimaryPipeline::release_output() {
  const Tick replicated_tick = std::min(replica_.get_replicated_tick(), runner_.get_tick());
  const Tick saved_tick = std::min(replica_.get_saved_tick(), runner_.get_tick());
  if (std::exchange(released_tick_, replicated_tick) < replicated_tick) {
    last_replication_time_ = context_.get_now();
    if (is_leading()) {
      record_tick_delay(TickStage::kReleased, replicated_tick);
    }
  }
  released_event_count_ = count_events_through(saved_tick);
  is_release_pending_ = false;
  runner_.get_sessions().release(replicated_tick, saved_tick, context_.get_now());
  const bool is_finished = replica_.get_role() == ReplicaRole::kFinished;  // No token follows.
  runner_.get_backend_queue().confirm_requests(
      saved_tick, is_finished ? saved_tick : replica_.get_common_tick());
}

bool PrimaryPipeline::is_replicating() const {
  // A match whose end is saved has no more frames to replicate, and only waits for the voters.
  return is_leading() &&
         (context_.get_now() - last_replication_time_ <= kMaxReplicationSilence ||
          (runner_.get_match().is_over() && replica_.get_saved_tick() == runner_.get_tick()));
}

TimePoint PrimaryPipeline::poll_release_time() {
  if (!is_release_pending_) {
    return kNever;
  }
  if (gateway_.is_highly_loaded()) {
    return context_.get_now();
  }
  const bool has_unsaved_events = count_events_through(replica_.get_replicated_tick()) >
                                  count_events_through(replica_.get_saved_tick());
  return event_hold_.get_release_time(has_unsaved_events, context_.get_now());
}

TimePoint PrimaryPipeline::get_next_tick_time() const {
  return replica_.get_tick_time(runner_.get_tick() + 1);
}

void PrimaryPipeline::record_tick_delay(TickStage stage, Tick tick) {
  context_.io.record_tick_delay(stage, context_.get_now() - replica_.get_tick_time(tick));
}

EventSequence PrimaryPipeline::count_events_through(Tick tick) const {
  return runner_.get_match().get_event_log().count_events_through(tick);
}

}  // namespace tickwire

#include "replication/replication_stream.h"

namespace tickwire::replication {
namespace {

// The window of unacknowledged bytes: kMinWindowBytes, or the frames of kWindowTime if they are
// larger.
constexpr std::size_t kMinWindowBytes = std::size_t{64} << 10;
constexpr Duration kWindowTime = 500ms;
// One acknowledgement triggers the retransmission of at most this many bytes, or two frames. A
// longer burst overflows the path's queues and, if reordered, the peer link's replay window.
constexpr std::size_t kMinRepairBurstBytes = std::size_t{64} << 10;
constexpr std::size_t kMinLargeFrameBytes = 8 * kBulkSliceBytes;
// Covers the other tasks that a standby's worker may run before it reads its socket.
constexpr Duration kAckDelayAllowance = 3ms;
constexpr int kMaxBackoffExponent = 4;
// Ticks that are released together yield one snapshot. After a loss on the link, and always near
// the lowest tick rate, an unacknowledged slice is therefore repeated without waiting for a round
// trip.
constexpr Duration kRedundantSliceInterval = 6ms;
constexpr Duration kRedundancyTimeAfterLoss = 10s;
constexpr int kMaxRedundantTickRate = 24;
constexpr double kMinEarlyRepeatLoad = 0.6;
constexpr Duration kMinSealedBacklog = 200ms;

}  // namespace

ReplicationStream::ReplicationStream(ReplicaState& state, ReplicaEndpoint endpoint)
    : state_(&state), endpoint_(std::move(endpoint)) {}

void ReplicationStream::send_checkpoint(Bytes checkpoint) {
  checkpoint_sender_.emplace(std::move(checkpoint), initial_position_);
}

void ReplicationStream::update_seeding(TimePoint now) {
  // A diverged replica has no valid state, and its log may have dropped `simulated_tick`.
  if ((phase_ == Phase::kAwaitingCheckpoint || (skips_game_load_ && is_loading_game())) &&
      state_->has_loaded_game && !state_->is_diverged && state_->host.request_checkpoint_state()) {
    phase_ = Phase::kSeeding;
    initial_position_ = state_->log.get_position(state_->simulated_tick);
    progress_.held_tick = initial_position_.tick;  // Keeps the later frames in the log.
    state_->host.create_initial_checkpoint(endpoint_.id);
  }
  while (const auto chunk =
             checkpoint_sender_ ? checkpoint_sender_->poll_chunk(now) : std::nullopt) {
    state_->send(endpoint_, *chunk, kAnyRevision);
    record_send(now);
  }
}

void ReplicationStream::start_term(Term term, TimePoint now) {
  term_ = term;
  progress_.acknowledged_tick = 0;
  progress_.seal_time.reset();
  acknowledged_offset_.reset();
  answered_sequence_ = sequence_;
  pending_repairs_.clear();
  sent_offset_ = state_->log.get_end_offset();
  send_probe(now);
}

void ReplicationStream::send_new_slices(ByteSpan hints, TimePoint now) {
  if (phase_ != Phase::kStreaming || term_ == 0) {
    return;
  }
  const LogOffset log_end = state_->log.get_end_offset();
  if (const LogOffset end = std::min(log_end, get_window_end()); end > sent_offset_) {
    const LogRange range{sent_offset_, end - sent_offset_};
    sent_offset_ = end;
    send_range(range, kMaxSliceBytes, end == log_end ? hints : ByteSpan(), /*is_last=*/true, now);
  }
}

LogOffset ReplicationStream::get_window_end() const {
  return acknowledged_offset_.value_or(sent_offset_) +
         state_->scale_byte_limit(kMinWindowBytes, kWindowTime);
}

void ReplicationStream::send_range(LogRange range, std::size_t max_slice_bytes, ByteSpan hints,
                                   bool is_last, TimePoint now) {
  ByteSpan bytes = state_->log.get_slice(range.offset, range.size);
  const std::size_t slice_bytes =
      bytes.size() > max_slice_bytes ? kBulkSliceBytes : max_slice_bytes;
  for (; bytes.size() > slice_bytes; bytes = bytes.subspan(slice_bytes)) {
    send_stream_message(std::exchange(range.offset, range.offset + slice_bytes),
                        bytes.first(slice_bytes), {}, /*is_last=*/false, now);
  }
  send_stream_message(range.offset, bytes, hints, is_last, now);
}

// A sealed standby refuses the slice. Silence or a backlog may mean that slices fill a throttled
// link, and the answer to an empty probe names the missing ranges anyway.
bool ReplicationStream::should_probe_with_slice() const {
  const Duration max_backlog = state_->options.failure_timeout + smoothed_round_trip_;
  return !progress_.seal_time && !is_silent() &&
         progress_.held_tick + state_->count_ticks(max_backlog) >= state_->log.get_last_tick();
}

void ReplicationStream::send_probe(TimePoint now) {
  early_repeat_time_ = kNever;
  if (phase_ != Phase::kStreaming) {
    state_->send(endpoint_, LearnerQuery{}, kAnyRevision);
    record_send(now);
    return;
  }
  const LogOffset offset = acknowledged_offset_.value_or(sent_offset_);
  const std::size_t size = should_probe_with_slice() ? sent_offset_ - offset : 0;
  send_range({offset, size > kMaxSliceBytes ? kBulkSliceBytes : size}, kMaxSliceBytes, {},
             /*is_last=*/true, now);
}

// On a loaded worker, the encode that follows a tick outlasts kRedundantSliceInterval. A copy that
// is sent in the tick's own task would share the frame's datagram.
void ReplicationStream::schedule_early_repeat(TimePoint now) {
  if (now < redundancy_end_time_ && state_->rank.get_load() >= kMinEarlyRepeatLoad &&
      should_probe_with_slice()) {
    early_repeat_time_ = now + 1us;
  }
}

void ReplicationStream::send_stream_message(LogOffset offset, ByteSpan slice, ByteSpan hints,
                                            bool is_last, TimePoint now) {
  // Without `send_delay`, a standby would count the game's tick as path delay, and start its
  // schedule late after a takeover.
  const Duration send_delay = state_->host.measure_send_delay();
  // A takeover for a delay that this worker expects would overload the other workers too.
  const bool may_be_late = now < state_->transfer_end_time || state_->rank.is_behind ||
                           state_->host.is_starting_standbys();
  const StreamMessage message{
      .term = term_,
      .sequence = is_last ? ++sequence_ : 0,
      .offset = offset,
      .sent_offset = sent_offset_,
      .slice = slice,
      .hints = hints,
      .last_tick = state_->log.get_last_tick(),
      .replicated_tick = state_->replicated_tick,
      .saved_tick = state_->saved_tick,
      .trim_tick = state_->trim_tick,
      .match_time = now + send_delay - state_->start_time + min_round_trip_.value_or(0s) / 2,
      .schedule_version = state_->schedule_version,
      .requests_takeover = term_ != 0 && state_->requests_takeover,
      .extra_timeout_ms = static_cast<std::uint16_t>(
          (may_be_late ? state_->options.failure_timeout : min_round_trip_.value_or(0s)) / 1ms),
      .successor_load_permille = state_->successor.get_load_permille(endpoint_.id),
      .defers_events = state_->host.defers_events()};
  state_->send(endpoint_, message, known_revision_);
  if (is_last && timed_sequence_ == 0) {
    timed_sequence_ = sequence_;
    timed_send_time_ = now;
    timed_send_delay_ = send_delay;
  }
  record_send(now);
}

// Silence counts from the first unanswered message, so a late sender causes no timeout.
void ReplicationStream::record_send(TimePoint now) {
  send_time_ = now;
  if (!unanswered_since_) {
    unanswered_since_ = now;
  }
}

void ReplicationStream::record_answer() {
  unanswered_since_.reset();
  unanswered_probe_count_ = 0;
  liveness_ = is_terminated() ? liveness_ : PeerLiveness::kResponsive;
}

void ReplicationStream::update_liveness(TimePoint now) {
  silence_check_time_ = kNever;
  if (!unanswered_since_ || liveness_ >= PeerLiveness::kSilent) {
    return;
  }
  const Duration silence = now - *unanswered_since_;
  const Duration timeout = state_->options.failure_timeout;
  // During a local queue, wait up to kMaxLag: replacing the standby would not help, and the new
  // standby's initial checkpoint would lengthen the queue. A background learner gets as long,
  // because a large initial checkpoint stalls its worker, and its replacement would start from the
  // beginning. So does a candidate's learner on the stalled primary's worker, which is the last one
  // left.
  const bool is_last_resort = term_ == 0 && endpoint_.worker.id == state_->config.primary.worker.id;
  if (now >= state_->pause_detector.get_grace_end() &&
      silence >= timeout + smoothed_round_trip_ + state_->host.get_timeout_extension() &&
      (silence >= kMaxLag ||
       !(state_->host.has_local_queue() || is_background_learner() || is_last_resort))) {
    liveness_ = PeerLiveness::kSilent;
  } else if (silence > timeout / 2 + smoothed_round_trip_) {
    liveness_ = PeerLiveness::kOverdue;
    if (silence < timeout + smoothed_round_trip_) {
      silence_check_time_ = *unanswered_since_ + timeout + smoothed_round_trip_;
    }
    // The removal of a standby needs a recent answer of a quorum, whose latency this hides.
    state_->channel.poll_quorum(timeout / 2, now);
  }
}

// A takeover needs several round trips to every listed standby, and a kick waits for each. Time
// does not count while the fastest standby is late too, because the cause may be on this machine.
void ReplicationStream::detect_trailing(TimePoint now) {
  const Duration timeout = state_->options.failure_timeout;
  const Duration elapsed = std::min(now - std::exchange(trailing_check_time_, now), timeout / 2);
  const bool is_evidence =
      progress_.held_tick < state_->replicated_tick && !state_->host.has_local_queue() &&
      state_->replicated_tick + state_->count_ticks(timeout + smoothed_round_trip_) >=
          state_->log.get_last_tick();
  trailing_detector_.update(progress_.held_tick, state_->replicated_tick,
                            is_evidence ? elapsed : Duration(), timeout + kMaxLag / 2);
}

void ReplicationStream::update(bool is_awaited, TimePoint now) {
  is_awaited_ = is_awaited;
  update_liveness(now);
  if (phase_ != Phase::kStreaming) {
    update_seeding(now);
  } else if (term_ != 0) {
    detect_trailing(now);
  }
  if (now >= get_probe_time()) {
    unanswered_probe_count_ = std::min(unanswered_probe_count_ + 1, kMaxBackoffExponent);
    send_probe(now);
  }
}

// A standby that has sealed itself has acted before the planner.
bool ReplicationStream::is_blocking() const {
  const auto& standbys = state_->config.standbys;
  return is_straggling_ || (standbys.size() == 1 && standbys.front().id == endpoint_.id &&
                            (is_too_slow_ || is_sealed_with_backlog()));
}

// The clients get nothing while a standby straggles, so it has less time than a silent one. If both
// are overdue, that only starts their learners early.
void ReplicationStream::detect_straggling(Tick leading_tick, TimePoint now) {
  if (progress_.held_tick >= leading_tick_ || now < state_->pause_detector.get_grace_end()) {
    leading_tick_ = leading_tick;
    leading_time_ = now;
  }
  const Duration timeout = state_->options.failure_timeout / 3 + 2 * smoothed_round_trip_;
  is_straggling_ = state_->config.standbys.size() > 1 && !progress_.seal_time &&
                   (now - leading_time_ >= timeout || liveness_ == PeerLiveness::kOverdue);
}

// A pause or a short outage leaves a smaller backlog, because unanswered frames stop the ticks. If
// only the acknowledgements are lost, the receiver has the frames. The backlog of a standby that
// was sealed from the start of the term says nothing about the link.
bool ReplicationStream::is_sealed_with_backlog() const {
  return progress_.seal_time && progress_.acknowledged_tick > 0 &&
         progress_.held_tick + state_->count_ticks(kMinSealedBacklog) <=
             state_->log.get_last_tick();
}

TimePoint ReplicationStream::get_next_deadline() const {
  return std::min({get_probe_time(), silence_check_time_,
                   checkpoint_sender_ ? checkpoint_sender_->get_next_deadline() : kNever});
}

TimePoint ReplicationStream::get_probe_time() const {
  Duration interval = state_->get_heartbeat_interval();
  if (phase_ != Phase::kStreaming) {
    // Probe faster while unanswered: losing a learner to a few dropped datagrams costs another game
    // load.
    return send_time_ + (unanswered_since_ ? interval / 4 : interval);
  }
  if (are_probes_reduced_ && progress_.seal_time) {
    return send_time_ + state_->options.failure_timeout;
  }
  if (is_awaited_ && !progress_.seal_time) {
    const Duration timeout = smoothed_round_trip_ * 3 / 2 + kAckDelayAllowance;
    interval = std::min(interval, timeout * (1 << unanswered_probe_count_));
    const bool needs_redundancy =
        state_->options.tick_rate <= kMaxRedundantTickRate || send_time_ < redundancy_end_time_;
    if (needs_redundancy && !is_lost() && should_probe_with_slice() &&
        acknowledged_offset_.value_or(sent_offset_) < sent_offset_) {
      interval = std::min(interval, kRedundantSliceInterval);
    }
  }
  return std::min(send_time_ + interval, early_repeat_time_);
}

void ReplicationStream::handle_checkpoint_ack(const CheckpointAckMessage& ack, TimePoint now) {
  if (!checkpoint_sender_) {
    return;
  }
  record_answer();
  checkpoint_sender_->handle_ack(ack.index, now);
}

void ReplicationStream::handle_learner_status(const LearnerStatus& status, TimePoint now) {
  if (phase_ == Phase::kStreaming) {
    return;
  }
  record_answer();
  progress_.health.is_draining = status.is_draining;
  if (!status.load_status.is_ok()) {
    load_status_ = status.load_status;
  }
  if (status.phase == LearnerStatus::Phase::kLoadingGame) {
    phase_ = std::max(phase_, Phase::kLoadingGame);
  } else if (status.phase == LearnerStatus::Phase::kAwaitingCheckpoint) {
    phase_ = std::max(phase_, Phase::kAwaitingCheckpoint);
  } else if (status.phase == LearnerStatus::Phase::kSeeded && checkpoint_sender_) {
    phase_ = Phase::kStreaming;
    checkpoint_sender_.reset();
    start_term(term_, now);
  }
}

void ReplicationStream::handle_ack(const AckMessage& ack, Revision revision, TimePoint now) {
  const FrameLog& log = state_->log;
  if (phase_ != Phase::kStreaming || ack.term != term_ || ack.last_tick > log.get_last_tick() ||
      ack.end_offset > log.get_end_offset()) {
    return;
  }
  record_answer();
  record_round_trip(ack.sequence, now);
  if (ack.sequence > answered_sequence_ + 1) {
    redundancy_end_time_ = now + kRedundancyTimeAfterLoss;
    state_->stream_loss_time = now;
  }
  answered_sequence_ = std::max(answered_sequence_, ack.sequence);
  known_revision_ = std::max(known_revision_, revision);
  progress_.ack_time = now;
  progress_.held_tick = std::max(progress_.held_tick, ack.last_tick);
  progress_.simulated_tick = std::max(progress_.simulated_tick, ack.simulated_tick);
  const bool was_diverged = progress_.health.is_diverged && !progress_.health.has_load_failed;
  progress_.health = ack.health;
  progress_.health.is_diverged |=
      was_diverged ||
      (ack.health.diverged_tick != 0 && ack.health.diverged_tick <= state_->unrecoverable_tick);

  if (ack.is_sealed) {
    progress_.seal_time = progress_.seal_time.value_or(now);
  } else if (term_ != 0) {
    progress_.acknowledged_tick = std::max(progress_.acknowledged_tick, ack.last_tick);
    progress_.durable_tick = std::max(progress_.durable_tick, ack.durable_tick);
    advance_stream(ack, now);
  }
}

void ReplicationStream::advance_stream(const AckMessage& ack, TimePoint now) {
  acknowledged_offset_ = std::max(acknowledged_offset_.value_or(0), ack.end_offset);
  sent_offset_ = std::max(sent_offset_, *acknowledged_offset_);
  if (ack.sequence == answered_sequence_) {
    // This acknowledgement reflects every repair that was sent up to `ack.sequence`.
    std::erase_if(pending_repairs_,
                  [&](const PendingRepair& repair) { return repair.sequence <= ack.sequence; });
    repeat_ranges(ack.missing_ranges, now);
  }
  send_new_slices({}, now);
}

void ReplicationStream::repeat_ranges(std::span<const LogRange> ranges, TimePoint now) {
  const std::size_t pending_count = pending_repairs_.size();
  const LogOffset window_end = std::min(sent_offset_, get_window_end());
  std::size_t budget_bytes = std::max(kMinRepairBurstBytes, 2 * state_->log.get_mean_frame_bytes());
  std::size_t index = 0;
  for (const LogRange& range : ranges) {
    LogOffset offset =
        std::max({range.offset, *acknowledged_offset_, state_->log.get_start().offset});
    const LogOffset end = std::min(range.offset + range.size, window_end);
    while (offset < end && budget_bytes > 0) {
      const LogRange pending =
          index < pending_count ? pending_repairs_[index].range : LogRange{end};
      if (const LogOffset gap_end = std::min(pending.offset, end); offset < gap_end) {
        const std::size_t size = std::min<std::size_t>(gap_end - offset, budget_bytes);
        budget_bytes -= size;
        pending_repairs_.push_back({{offset, size}, sequence_ + 1});
      }
      offset = std::max(offset, pending.offset + pending.size);
      index += pending.offset + pending.size <= end && index < pending_count ? 1 : 0;
    }
  }
  // A large frame is complete only with its last slice, so each lost repair costs a round trip. A
  // link that lacks bandwidth loses a larger share of the bytes, and gets one copy.
  std::size_t missing_bytes = 0;
  for (const LogRange& range : ranges) {
    missing_bytes += range.size;
  }
  const bool is_loss_sparse = state_->log.get_mean_frame_bytes() > kMinLargeFrameBytes &&
                              4 * missing_bytes <= sent_offset_ - *acknowledged_offset_;
  for (int copy_count = is_loss_sparse ? 2 : 1; copy_count > 0; --copy_count) {
    for (index = pending_count; index < pending_repairs_.size(); ++index) {
      // The loss of one datagram would discard a slice of several, and cost another round trip.
      send_range(pending_repairs_[index].range, kBulkSliceBytes, {},
                 copy_count == 1 && index + 1 == pending_repairs_.size(), now);
    }
  }
  std::ranges::sort(pending_repairs_, {},
                    [](const PendingRepair& repair) { return repair.range.offset; });
}

void ReplicationStream::record_round_trip(std::uint64_t sequence, TimePoint now) {
  if (timed_sequence_ == 0 || sequence < timed_sequence_) {
    return;
  }
  if (sequence == timed_sequence_) {
    const Duration sample = std::min(now - timed_send_time_, state_->options.failure_timeout);
    smoothed_round_trip_ = min_round_trip_ ? (7 * smoothed_round_trip_ + sample) / 8 : sample;
    const Duration path_sample = std::max(sample - timed_send_delay_, Duration::zero());
    min_round_trip_ = std::min(min_round_trip_.value_or(path_sample), path_sample);
  }
  progress_.contact_time = timed_send_time_;
  timed_sequence_ = 0;
}

bool ReplicationStream::is_behind_log() const {
  const LogPosition start = state_->log.get_start();
  return (phase_ == Phase::kSeeding || progress_.ack_time) && progress_.held_tick < start.tick;
}

bool ReplicationStream::is_background_learner() const {
  const MatchConfig* const proposal = state_->channel.get_proposal();
  return has_log_position() && (term_ != 0 || state_->revision == 0) && !skips_game_load_ &&
         !state_->config.has_member(endpoint_.id) &&
         (proposal == nullptr || !proposal->has_member(endpoint_.id));
}

bool ReplicationStream::is_lost() const {
  return liveness_ >= PeerLiveness::kSilent || (!load_status_.is_ok() && !allows_missing_game_) ||
         is_trailing() || is_behind_log();
}

bool ReplicationStream::is_responsive(TimePoint now) const {
  return !is_lost() && progress_.ack_time &&
         now - *progress_.ack_time <= state_->options.failure_timeout / 2 + smoothed_round_trip_;
}

bool ReplicationStream::is_responsive_after_pause(TimePoint now) const {
  return is_responsive(now) && progress_.ack_time >= state_->pause_detector.get_grace_end();
}

std::string_view ReplicationStream::describe_condition() const {
  if (is_terminated()) {
    return "is gone";
  }
  if (is_silent()) {
    return "is silent";
  }
  if (is_trailing()) {
    return "receives its frames late";
  }
  if (progress_.health.is_diverged) {
    return progress_.health.game_readiness == GameReadiness::kLost ? "has lost its game"
                                                                   : "has diverged";
  }
  if (is_replaced_) {
    return "has no room to lead the match";
  }
  return progress_.health.is_draining ? "is leaving" : "is lagging";
}

}  // namespace tickwire::replication

#include "replication/standby.h"

#include <algorithm>

namespace tickwire::replication {
namespace {

// A standby whose unapplied log exceeds kMaxLogBytes and the frames of kMaxLogTime stops answering,
// so that the primary removes it. A learner only stops accepting frames until it has applied more.
constexpr std::size_t kMaxLogBytes = 2 * kMaxFrameBytes;
constexpr Duration kMaxLogTime = 4s;
// A frame of at least this size and this multiple of the mean size is no stall while it arrives at
// this rate. A link that lacks the bandwidth for the usual frames still is one.
constexpr std::size_t kMinLargeFrameBytes = std::size_t{64} << 10;
constexpr std::size_t kMinLargeFrameFactor = 4;
constexpr double kMinLargeFrameBytesPerSecond = 250e3;
// The frame must also arrive within this time, because a successor may have a faster link. That
// does not apply within kLargeFrameRetryTime of a record's min_tick, where a successor repeats it.
constexpr std::chrono::duration<double> kMaxLargeFrameTime = 1200ms;
constexpr Duration kLargeFrameRetryTime = 1s;
constexpr Duration kLearnerPollInterval = 200ms;
// A creation's registration may take this long, and nobody plays yet.
constexpr Duration kCreationStallTimeout = 2s;
// The time that the first standby leaves the primary to record the end. The second waits twice as
// long, so that the proposals do not compete.
constexpr Duration kEndRecordingDelay = 1s;
constexpr Duration kFirstStreamTimeout = 2s;
constexpr int kSilencePollCount = 5;  // Per failure timeout.
constexpr int kNoticeCount = 10;      // The same.

}  // namespace

Standby::Standby(ReplicaState& state, StreamSet& learners, std::optional<Seeder> seeder,
                 TimePoint now)
    : state_(state),
      learners_(learners),
      seeder_(std::move(seeder)),
      primary_(state.options.failure_timeout, now),
      replication_time_(now),
      notice_time_(seeder_ ? kNever : now + get_notice_interval()) {}

Duration Standby::get_notice_interval() const {
  return state_.options.failure_timeout / kNoticeCount;
}

// A successor that has missed the notice of its handover is silent, and would lose the match again.
void Standby::repeat_config_notice(TimePoint now) {
  if (newest_message_.first != 0 || takeover_) {
    notice_time_ = kNever;
  } else if (now >= notice_time_) {
    notice_time_ = now + get_notice_interval();
    state_.send(state_.config.primary, ConfigNotice{}, 0);
  }
}

void Standby::handle_config(const MatchConfig& previous, TimePoint now) {
  const MatchConfig& config = state_.config;
  takeover_.reset();
  first_config_.reset();
  is_takeover_requested_ = false;
  learners_.clear(now);
  // What a learner has heard from its seeder, such as silence, still applies.
  const ReplicaId monitored_id = seeder_ ? seeder_->endpoint.id : previous.primary.id;
  // A primary can also re-elect itself and exit before this replica learns of the new term.
  if (config.primary.id != monitored_id ||
      (!seeder_ && config.term != previous.term && !primary_.is_terminated())) {
    primary_ = PrimaryMonitor(state_.options.failure_timeout, now);
  }
  if (config.has_member(state_.get_id())) {
    seeder_.reset();
  }
}

void Standby::handle_stream(const ReplicaEndpoint& sender, Revision revision,
                            const StreamMessage& stream, TimePoint now) {
  const bool is_from_seeder = stream.term == 0 && seeder_ && sender.id == seeder_->endpoint.id;
  const bool is_from_primary = state_.revision != 0 && stream.term == state_.config.term &&
                               sender.id == state_.config.primary.id;
  if (is_from_primary && !seeder_ && is_log_full()) {
    return;
  }
  const Tick previous_tick = state_.log.get_last_tick();
  AckMessage ack;
  if (is_from_primary && !state_.is_sealed()) {
    ack = accept_stream(stream, now);
  } else {
    ack = make_ack(stream.term, now);
    ack.is_sealed = !is_from_seeder;
    if (is_from_seeder) {
      follow_schedule(stream, now);
    }
    if (is_from_seeder || is_from_primary) {
      primary_.record_message(is_from_seeder, now);
    }
  }
  ack.sequence = stream.sequence;
  if (stream.sequence != 0 || ack.last_tick > previous_tick) {
    state_.send(is_from_primary ? state_.config.primary : sender, ack, revision);
  }
}

AckMessage Standby::accept_stream(const StreamMessage& stream, TimePoint now) {
  FrameLog& log = state_.log;
  const Tick previous_tick = log.get_last_tick();
  const bool is_full = is_log_full();
  const std::size_t new_byte_count =
      log.append_slice(stream.offset, is_full ? ByteSpan() : stream.slice);
  if (is_receiving_large_frame()) {
    primary_.record_transfer(
        from_seconds(static_cast<double>(new_byte_count) / compute_min_transfer_rate()), now);
  }
  const LogPosition last = log.get_last_position();
  if (!stream.hints.empty() && last.tick > previous_tick) {
    state_.host.handle_hints(stream.hints, last.tick);
  }
  follow_schedule(stream, now);

  const bool is_complete = last.is_final && stream.replicated_tick == last.tick;
  // A primary without unreplicated frames only lacks the time to tick, and so would this worker.
  const bool shares_overload = state_.rank.is_behind && stream.replicated_tick == stream.last_tick;
  primary_.record_message(/*is_idle=*/is_complete || seeder_ || shares_overload, now);
  if (stream.replicated_tick > reported_replicated_tick_) {
    // The limit keeps a corrupt tick from overflowing the duration.
    const auto to_duration = [&](Tick tick_count) {
      return get_tick_offset(std::min(tick_count, state_.count_ticks(kUnreachableTimeout)),
                             state_.options.tick_rate);
    };
    const Tick backlog_tick_count =
        stream.last_tick - std::min(stream.last_tick, stream.replicated_tick + 1);
    primary_.record_progress(to_duration(stream.replicated_tick - reported_replicated_tick_),
                             to_duration(backlog_tick_count), now);
    replication_time_ = now;
    reported_replicated_tick_ = stream.replicated_tick;
  }
  state_.advance_replicated_tick(std::min(stream.replicated_tick, last.tick), now);
  state_.saved_tick =
      std::max(state_.saved_tick, std::min(stream.saved_tick, state_.replicated_tick));
  state_.trim_tick = std::max(state_.trim_tick, std::min(stream.trim_tick, last.tick));

  AckMessage ack = make_ack(stream.term, now);
  if (stream.sequence != 0 && !is_full) {
    ack.missing_ranges = log.list_missing_ranges(stream.sent_offset, kMaxMissingRangeCount);
  }
  return ack;
}

// A successor would drop that frame, run its tick again, and need as long to send it.
bool Standby::is_receiving_large_frame() const {
  return state_.log.get_partial_frame_bytes() >=
         std::max(kMinLargeFrameBytes, kMinLargeFrameFactor * state_.log.get_mean_frame_bytes());
}

double Standby::compute_min_transfer_rate() const {
  // An only standby may have the slow link itself, and its primary soon replaces it.
  if (state_.config.standbys.size() < 2 ||
      state_.log.get_last_tick() <=
          state_.config.min_tick + state_.count_ticks(kLargeFrameRetryTime)) {
    return kMinLargeFrameBytesPerSecond;
  }
  return std::max(
      kMinLargeFrameBytesPerSecond,
      static_cast<double>(state_.log.get_partial_frame_bytes()) / kMaxLargeFrameTime.count());
}

// Applied frames do not count: the primary bounds how many of them are retained.
bool Standby::is_log_full() const {
  const FrameLog& log = state_.log;
  const LogPosition applied =
      log.get_position(std::max(state_.simulated_tick, log.get_start().tick));
  return log.get_end_offset() - applied.offset > state_.scale_byte_limit(kMaxLogBytes, kMaxLogTime);
}

void Standby::follow_schedule(const StreamMessage& stream, TimePoint now) {
  const std::pair message(stream.term, stream.sequence);
  if (message <= newest_message_) {
    return;
  }
  newest_message_ = message;
  is_takeover_requested_ = stream.requests_takeover;
  primary_defers_events_ = stream.defers_events;
  state_.successor = {state_.get_id(), stream.successor_load_permille};
  primary_.set_extra_timeout(std::chrono::milliseconds(stream.extra_timeout_ms));
  if (stream.schedule_version != state_.schedule_version) {
    state_.schedule_version = stream.schedule_version;
    schedule_ = {};
  }
  state_.start_time = schedule_.add_sample(stream.match_time, now);
}

AckMessage Standby::make_ack(Term term, TimePoint now) {
  const Tick last_tick = state_.log.get_last_tick();
  catch_up_.update(state_, std::max(last_tick, reported_replicated_tick_), seeder_.has_value(),
                   now);
  const bool has_slow_disk = slow_disk_.update(
      state_.unsynced_events.is_overdue(now) && now >= state_.checkpoint_sync_deadline, now);
  // The frames of this worker's own primaries show a delay of all machines sooner than its probes.
  // With one standby, their only receiver may be the primary's machine.
  const bool has_slow_link = state_.host.has_slow_probes() ||
                             (state_.config.standbys.size() > 1 && state_.host.has_local_queue());
  return {.term = term,
          .end_offset = state_.log.get_end_offset(),
          .last_tick = last_tick,
          .simulated_tick = state_.simulated_tick,
          .durable_tick = state_.durable_tick,
          .health = {
              .is_diverged = state_.is_diverged && !state_.awaits_full_state,
              .diverged_tick = state_.awaits_full_state ? state_.simulated_tick + 1 : 0,
              .game_readiness = state_.game_readiness,
              .is_catching_up = catch_up_.is_catching_up(),
              .has_load_failed = state_.has_load_failed,
              .first_event = state_.first_event,
              .is_draining = state_.is_draining,
              .is_lagging = catch_up_.is_lagging() || has_slow_disk,
              .has_slow_disk = has_slow_disk,
              .probing_percent = state_.probing_percent,
              .has_client_route = state_.probing_percent > 0 && state_.host.reaches_most_clients(),
              .is_missing_clients = state_.is_missing_clients,
              .has_slow_probes = has_slow_link,
              .has_learner = learners_.size() > 0,
              .rank = state_.rank}};
}

// A report acknowledges frames, so it is sent only in a term whose primary this standby has heard.
void Standby::send_report(TimePoint now) {
  if (state_.revision != 0 && newest_message_.first == state_.config.term && !state_.is_sealed()) {
    state_.send(state_.config.primary, make_ack(state_.config.term, now), kAnyRevision);
  }
}

void Standby::handle_query(const ReplicaEndpoint& sender, const TakeoverQuery& query,
                           TimePoint now) {
  if (seeder_ || state_.config.find_standby(sender.id) == nullptr) {
    return;
  }
  if (query.is_seal) {
    state_.seal(state_.config.term);
  }
  const FrameLog& log = state_.log;
  TakeoverReply reply{.has_lost_primary = has_lost_primary(now),
                      .is_sealed = state_.is_sealed(),
                      .is_diverged = !state_.has_usable_state(),
                      .is_game_outdated = is_outdated(state_.game_readiness),
                      .first_event = state_.first_event,
                      .start_offset = log.get_start().offset,
                      .last_position = log.get_last_position(),
                      .offset = query.offset,
                      .bid = state_.make_bid(takeover_ ? takeover_->get_decision()
                                                       : TakeoverBid::Decision::kUndecided)};
  do {
    reply.slice = query.is_seal ? log.get_slice(reply.offset, kBulkSliceBytes) : ByteSpan();
    state_.send(sender, reply, kAnyRevision);
    reply.offset += reply.slice.size();
  } while (!reply.slice.empty() && reply.offset < log.get_end_offset() &&
           reply.offset - query.offset < kMaxFetchBytes);
  if (takeover_) {
    takeover_->handle_query(sender.id, query);
  }
}

void Standby::handle_reply(ReplicaId sender, const TakeoverReply& reply, TimePoint now) {
  if (takeover_) {
    takeover_->handle_reply(sender, reply, now);
  }
}

void Standby::handle_stall_notice(ReplicaId sender, const StallNotice& notice, TimePoint now) {
  if (sender == state_.config.primary.id && notice.term == state_.config.term) {
    primary_.record_message(/*is_idle=*/true, now);
    if (notice.restoring_standby_id == state_.get_id()) {
      state_.restore_request = {notice.term, notice.tick};
    }
  }
}

void Standby::handle_replica_gone(ReplicaId id) {
  if (!seeder_ && id == state_.config.primary.id) {
    primary_.set_terminated();
  }
  if (takeover_) {
    takeover_->handle_replica_gone(id);
  }
}

TimePoint Standby::get_suspicion_time() const {
  const TimePoint time = primary_.get_suspicion_time();
  return takeover_ ? time
                   : std::max(time + state_.host.get_timeout_extension(),
                              state_.pause_detector.get_grace_end());
}

void Standby::handle_creation_notice(ReplicaId sender, const CreationNotice& notice) {
  if (state_.revision == 0 && seeder_ && seeder_->endpoint.id == sender) {
    first_config_ = std::make_unique<MatchConfig>(notice.config);
  }
}

void Standby::request_abort(AbortRequest request) {
  if (takeover_) {
    takeover_->request_abort(std::move(request));
  }
}

// A record that lists this learner may have been decided, or the seeder may have dropped it.
void Standby::poll_seeder(TimePoint now) {
  learner_poll_time_ = now + kLearnerPollInterval;
  state_.channel.poll_quorum(kLearnerPollInterval / 2, now);
  state_.send(seeder_->endpoint, TakeoverQuery{}, kAnyRevision);
  if (first_config_ && now >= get_suspicion_time()) {
    state_.register_match(*first_config_);
  }
}

// Otherwise a takeover waits for a learner or for the game, or the other standby cannot veto it. On
// an overloaded worker it would cause further takeovers.
bool Standby::is_takeover_cheap() const {
  return !seeder_ && state_.config.standbys.size() > 1 && !state_.is_diverged &&
         !is_outdated(state_.game_readiness) && !state_.needs_restore &&
         !catch_up_.is_catching_up() && !state_.rank.is_behind && state_.rank.get_load() < 1;
}

bool Standby::has_lost_primary(TimePoint now) const {
  return state_.is_sealed() || primary_.is_terminated() ||
         (is_takeover_requested_ && !is_receiving_large_frame()) || now >= get_suspicion_time();
}

void Standby::update(TimePoint now) {
  update_time_ = now;
  repeat_config_notice(now);
  if (state_.probing_percent > 0) {
    state_.outcome_monitor.record_bad_outcome(now);
  }
  if (is_takeover_cheap()) {
    primary_.check_silence(now);
  }
  if (seeder_) {
    if (now >= get_next_deadline()) {
      poll_seeder(now);
    }
  } else if (has_lost_primary(now)) {
    if (!takeover_) {
      takeover_.emplace(state_, learners_, now);
    }
    takeover_->update(primary_, now);
    for (ReplicationStream& learner : learners_) {
      learner.update(!learner.get_progress().ack_time, now);
    }
  } else {
    takeover_.reset();
    propose_end_if_overdue(now);
  }
}

// A primary that reaches this standby may still lack a quorum. Any member may record the end,
// because every later primary has the saved last frame.
void Standby::propose_end_if_overdue(TimePoint now) {
  if (!state_.is_end_saved() || state_.channel.get_proposal() != nullptr) {
    return;
  }
  end_saved_time_ = std::min(end_saved_time_, now);
  const bool is_first_standby = state_.config.standbys.front().id == state_.get_id();
  if (now - end_saved_time_ >= (is_first_standby ? 1 : 2) * kEndRecordingDelay) {
    state_.propose_end_when_linked(std::nullopt, now);
  }
}

TimePoint Standby::get_next_deadline() const {
  if (seeder_) {
    // A seeder that hears nothing keeps sending, and cannot tell this learner that it is listed.
    const TimePoint stall_time = replication_time_ +
                                 kStallTimeoutFactor * state_.options.failure_timeout +
                                 (seeder_->revision == 0 ? kCreationStallTimeout : 0s);
    return std::max(std::min(get_suspicion_time(), stall_time), learner_poll_time_);
  }
  if (takeover_) {
    return takeover_->get_next_deadline();
  }
  // Running during a silence shows the pause detector that this replica could have heard a message.
  const Duration interval = state_.options.failure_timeout / kSilencePollCount;
  return std::min({get_suspicion_time(), notice_time_,
                   is_takeover_cheap() ? primary_.get_check_time() : kNever,
                   std::max(primary_.get_message_time() + interval, update_time_) + interval});
}

bool Standby::is_abandoned(TimePoint now) const {
  // Each stream message carries the seeder's record until this learner has acknowledged one.
  const bool may_be_listed = state_.revision != 0 || (seeder_ && seeder_->revision == 0);
  return seeder_ &&
         now - primary_.get_message_time() >=
             (may_be_listed ? state_.get_unreachable_timeout() : kFirstStreamTimeout) &&
         now >= state_.pause_detector.get_grace_end() &&
         (state_.revision == 0 ? !state_.is_registering() : state_.channel.has_answered_since(now));
}

}  // namespace tickwire::replication

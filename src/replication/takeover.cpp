#include "replication/takeover.h"

#include <algorithm>

#include "replication/partition_deferral.h"

namespace tickwire::replication {
namespace {

static_assert(kMaxStandbyCount == 2, "a takeover involves at most one other standby");

constexpr Duration kMinQueryInterval = 5ms;
constexpr Duration kMaxQueryInterval = 50ms;
constexpr Duration kQuorumPollInterval = 200ms;
constexpr Duration kMaxQuorumSilence = 1s;
// The time that a standby leaves to the preferred one. It is longer while that one answers, because
// it may be seeding a learner.
constexpr Duration kPreferenceDelay = 100ms;
constexpr Duration kAnsweringPeerPreferenceDelay = 500ms;
// The time in which a candidate tries to give a second replica the longest log.
constexpr Duration kLearnerTimeout = 300ms;

}  // namespace

Takeover::Takeover(ReplicaState& state, StreamSet& learners, TimePoint now)
    : state_(state),
      learners_(learners),
      selection_(state.config.standbys.front().id == state.get_id()),
      start_time_(now),
      query_time_(now),
      update_time_(now),
      observation_start_(now) {
  for (const ReplicaEndpoint& standby : state_.config.standbys) {
    if (standby.id != state_.get_id()) {
      peer_ = Peer{.endpoint = standby, .answer_time = now};
    }
  }
}

void Takeover::update(const PrimaryMonitor& primary, TimePoint now) {
  state_.channel.poll_quorum(std::min(now - start_time_, kQuorumPollInterval), now);
  if (!state_.channel.has_answered_since(now - kMaxQuorumSilence)) {
    observation_start_ = now;
  } else if (now < state_.pause_detector.get_grace_end()) {
    observation_start_ += now - update_time_;
  }
  update_time_ = now;
  update_peer_exclusion(now);
  if (!fetched_frames_ && can_seal(now)) {
    start_sealing(now);
  }
  update_selection(now);
  if (now >= query_time_) {
    // A stalled primary that still sends may be a required voter behind a full egress queue, which
    // drops most answers. The read's own retry interval can also stay in phase with its ticks.
    if (!fetched_frames_ && primary.get_message_time() > start_time_) {
      state_.channel.get_monitor().repeat_read(now);
    }
    send_queries(now);
  }
  if (state_.channel.get_proposal() != nullptr) {
    return;
  }
  if (const auto abort = abort_request_ && has_play_stopped(primary, now)
                             ? abort_request_
                             : find_abort_reason(primary, now)) {
    if (state_.is_end_saved()) {
      state_.propose_end_when_linked(abort_request_, now);
    } else {
      state_.propose_abort(*abort, now,
                           has_sealed_all() ? std::optional(get_longest_tick()) : std::nullopt);
    }
  } else if (has_sealed_all()) {
    // A stalled primary's worker may be the only one left for a learner: see
    // Replica::is_stepping_down.
    if (!learners_.get_search_status().is_ok() && primary.get_message_time() > start_time_) {
      learners_.remove_exclusion(state_.config.primary.worker.id);
    }
    propose_if_ready(primary, now);
  }
}

// Rule D4. Frames that only the other standby has were never released, and are dropped with it.
void Takeover::update_peer_exclusion(TimePoint now) {
  const std::optional<Peer>& peer = get_other_standby();
  if (!state_.requires_all_standbys() || !peer || state_.channel.get_proposal() != nullptr) {
    return;
  }
  const TimePoint silence_start =
      std::max(peer->unanswered_since, state_.pause_detector.get_grace_end());
  const Duration timeout =
      state_.options.failure_timeout / 2 + state_.channel.get_monitor().get_round_trip_time();
  const bool is_excluded = (peer->is_terminated || silence_start <= now - timeout) &&
                           state_.has_usable_state() &&
                           state_.log.get_last_tick() >= state_.config.min_tick;
  if (is_excluded != excluded_peer_.has_value()) {
    std::swap(peer_, excluded_peer_);
    if (fetched_frames_) {
      fetched_frames_.emplace(state_.log.get_last_position());
    }
    if (excluded_peer_) {
      learners_.exclude_machine(excluded_peer_->endpoint.worker, now);
    }
  }
}

bool Takeover::is_peer_answering(TimePoint now) const {
  return peer_ && !peer_->is_terminated && now - peer_->answer_time < kMaxQueryInterval;
}

bool Takeover::can_seal(TimePoint now) const {
  const TimePoint oldest_answer_time = std::max(start_time_, now - 2 * kQuorumPollInterval);
  return state_.is_sealed() || (state_.channel.has_answered_since(oldest_answer_time) &&
                                (!peer_ || peer_->has_lost_primary));
}

void Takeover::start_sealing(TimePoint now) {
  state_.seal(state_.config.term);
  fetched_frames_.emplace(state_.log.get_last_position());
  query_time_ = now;
  state_.host.report_event(ReplicaEventKind::kTakeoverStarted,
                           "the standbys have lost the primary");
}

void Takeover::update_selection(TimePoint now) {
  if (peer_ && has_sealed_all() && peer_->log->last_position.tick == state_.log.get_last_tick() &&
      can_lead() && !is_outdated(state_.game_readiness) &&
      peer_->first_event == state_.first_event &&
      selection_.update_decision(state_.make_bid(get_decision())) &&
      selection_.get_decision() == TakeoverBid::Decision::kDeclined) {
    query_time_ = now;
  }
}

bool Takeover::is_candidate() const {
  const MatchConfig* const proposal = state_.channel.get_proposal();
  return selection_.get_decision() == TakeoverBid::Decision::kClaimed ||
         (proposal != nullptr && proposal->primary.id == state_.get_id());
}

bool Takeover::may_lack_frames() const {
  return peer_ && (!peer_->log || get_longest_tick() > state_.log.get_last_tick());
}

void Takeover::send_queries(TimePoint now) {
  query_time_ = now + std::clamp((now - start_time_) / 16, kMinQueryInterval, kMaxQueryInterval);
  if (std::optional<Peer>& peer = get_other_standby()) {
    peer->unanswered_since = std::min(peer->unanswered_since, now);
    const TakeoverQuery query{.is_seal = fetched_frames_.has_value(),
                              .offset = fetched_frames_ ? fetched_frames_->get_end_offset() : 0,
                              .bid = state_.make_bid(get_decision())};
    state_.send(peer->endpoint, query, 0);
    fetch_end_offset_ = query.offset + kMaxFetchBytes;
  }
  // This finds out if the primary has restarted or knows a later revision, and tells a new primary
  // that has not learned of its election.
  state_.send(state_.config.primary, TakeoverQuery{}, 0);
}

void Takeover::handle_query(ReplicaId sender, const TakeoverQuery& query) {
  if (peer_ && sender == peer_->endpoint.id) {
    peer_->has_lost_primary = true;
    selection_.handle_peer_bid(query.bid);
  }
}

void Takeover::handle_reply(ReplicaId sender, const TakeoverReply& reply, TimePoint now) {
  if (!record_peer_answer(sender, now)) {
    return;
  }
  peer_->has_lost_primary = reply.has_lost_primary;
  peer_->is_game_outdated = reply.is_game_outdated;
  peer_->first_event = reply.first_event;
  selection_.handle_peer_bid(reply.bid);
  if (!reply.is_sealed || !fetched_frames_) {
    return;
  }
  peer_->log = {.start_offset = reply.start_offset,
                .last_position = reply.last_position,
                .is_diverged = reply.is_diverged || (peer_->log && peer_->log->is_diverged)};
  fetched_frames_->append_slice(reply.offset, reply.slice);
  const LogOffset offset = fetched_frames_->get_end_offset();
  if (offset >= fetch_end_offset_ && offset < reply.last_position.offset) {
    query_time_ = now;
  }
}

void Takeover::handle_replica_gone(ReplicaId id) {
  if (std::optional<Peer>& peer = get_other_standby(); peer && id == peer->endpoint.id) {
    peer->is_terminated = true;
  }
}

bool Takeover::record_peer_answer(ReplicaId sender, TimePoint now) {
  std::optional<Peer>& peer = get_other_standby();
  if (!peer || sender != peer->endpoint.id) {
    return false;
  }
  peer->answer_time = now;
  peer->unanswered_since = kNever;
  update_peer_exclusion(now);
  return peer_.has_value();
}

bool Takeover::has_sealed_all() const { return fetched_frames_ && (!peer_ || peer_->log); }

Tick Takeover::get_longest_tick() const {
  return std::max(state_.log.get_last_tick(), peer_ ? peer_->log->last_position.tick : 0);
}

bool Takeover::can_lead() const {
  const bool has_all_frames = fetched_frames_->get_last_tick() >= get_longest_tick();
  return state_.has_usable_state() && get_longest_tick() >= state_.config.min_tick &&
         (has_all_frames ||
          (!peer_->is_terminated && peer_->log->start_offset <= fetched_frames_->get_end_offset()));
}

bool Takeover::can_peer_lead() const {
  return peer_ && !peer_->is_terminated && !peer_->log->is_diverged &&
         get_longest_tick() >= state_.config.min_tick &&
         state_.log.get_start().offset <= peer_->log->last_position.offset;
}

// If the shorter log wins, the standby that it lists already holds every frame.
bool Takeover::is_peer_preferred() const {
  if (!can_peer_lead() || peer_->is_game_outdated) {
    return false;
  }
  if (peer_->first_event != state_.first_event) {
    return peer_->first_event < state_.first_event;
  }
  const Tick own_tick = state_.log.get_last_tick();
  const Tick peer_tick = peer_->log->last_position.tick;
  return peer_tick == own_tick ? selection_.get_decision() != TakeoverBid::Decision::kClaimed
                               : peer_tick < own_tick;
}

void Takeover::propose_if_ready(const PrimaryMonitor& primary, TimePoint now) {
  sealed_all_time_ = sealed_all_time_.value_or(now);
  const Duration preference_delay =
      is_peer_answering(now) ? kAnsweringPeerPreferenceDelay : kPreferenceDelay;
  const Tick longest_tick = get_longest_tick();
  // Simulating its whole log first shows that this replica has not diverged.
  if (!can_lead() || is_outdated(state_.game_readiness) ||
      fetched_frames_->get_last_tick() < longest_tick ||
      state_.simulated_tick < state_.log.get_last_tick() ||
      (is_peer_preferred() && now - *sealed_all_time_ < preference_delay)) {
    return;
  }
  MatchConfig proposal = state_.config;
  ++proposal.term;
  proposal.primary = state_.options.endpoint;
  proposal.standbys.clear();
  proposal.min_tick = longest_tick;
  if (peer_) {
    proposal.standbys.push_back(peer_->endpoint);
  }
  if (!peer_ || peer_->log->last_position.tick < longest_tick) {
    if (const ReplicationStream* const learner = prepare_learner(now)) {
      proposal.standbys.push_back(learner->get_endpoint());
    } else if (now < *learner_deadline_ || !peer_) {
      return;  // A primary without any standby could release nothing, and would depose one that
               // may.
    }
  }
  if (!should_defer_takeover(state_, primary, proposal.standbys, now)) {
    state_.channel.propose(std::move(proposal), now);
  }
}

// Returns a learner that holds this replica's log, or nullptr while there is none.
const ReplicationStream* Takeover::prepare_learner(TimePoint now) {
  if (!learner_deadline_) {
    learner_deadline_ = now + kLearnerTimeout;
    learners_.exclude_machine(state_.config.primary.worker, now);
  }
  // Under rule D4, the search may have run while the other standby was left out.
  const auto is_unusable = [&](const ReplicationStream& learner) {
    return !learner.is_sufficient() ||
           (peer_ && is_on_same_machine(peer_->endpoint, learner.get_endpoint()));
  };
  learners_.remove_learners(is_unusable, now);
  if (learners_.size() == 0) {
    learners_.search_learner(peer_ ? &peer_->endpoint : nullptr, now);
    return nullptr;
  }
  ReplicationStream& learner = *learners_.begin();
  if (!peer_) {
    learner.skip_game_load();
  }
  return learner.is_responsive_after_pause(now) ? &learner : nullptr;
}

void Takeover::append_fetched_frames() {
  const LogOffset offset = fetched_frames_->get_start().offset;
  state_.log.append_slice(offset,
                          fetched_frames_->get_slice(offset, fetched_frames_->get_byte_count()));
}

// Otherwise the primary and the other standby may be playing behind a partition, and a requested
// abort waits as long as one for silence does (rule L8).
bool Takeover::has_play_stopped(const PrimaryMonitor& primary, TimePoint now) const {
  return primary.is_terminated() || has_sealed_all() ||
         (state_.is_sealed() && peer_ && peer_->is_terminated) ||
         is_unreachable(primary.get_message_time(), now);
}

// Silence counts only while a quorum answers: a live primary would have removed this standby.
bool Takeover::is_unreachable(TimePoint message_time, TimePoint now) const {
  return std::max(message_time, observation_start_) <= now - state_.get_unreachable_timeout();
}

std::optional<AbortRequest> Takeover::find_abort_reason(const PrimaryMonitor& primary,
                                                        TimePoint now) const {
  if (!primary.is_terminated() && !is_unreachable(primary.get_message_time(), now)) {
    return std::nullopt;
  }
  const bool is_peer_lost =
      peer_ && (peer_->is_terminated || is_unreachable(peer_->answer_time, now));
  // A member that is only silent may be playing on the other side of a partition.
  const bool depends_on_silence =
      !primary.is_terminated() || (is_peer_lost && !peer_->is_terminated);
  if (depends_on_silence &&
      !state_.channel.get_monitor().is_release_older_than(state_.get_unreachable_timeout(), now)) {
    return std::nullopt;
  }
  if (!has_sealed_all()) {
    if (!is_peer_lost) {
      return std::nullopt;
    }
    return AbortRequest{AbortCause::kReplicasLost, "the primary and a standby are both gone"};
  }
  const bool has_all_frames = fetched_frames_->get_last_tick() >= get_longest_tick();
  if (is_peer_lost ? can_lead() && has_all_frames : can_lead() || can_peer_lead()) {
    return std::nullopt;
  }
  return AbortRequest{AbortCause::kNoSuccessor,
                      "the primary is gone, and no standby can continue the match"};
}

}  // namespace tickwire::replication

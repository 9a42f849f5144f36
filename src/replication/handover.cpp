#include "replication/handover.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>

namespace tickwire::replication {
namespace {

// For this long after a promotion or a stall of the game, probes do not count: the snapshots must
// reach the clients, and their next message the standbys.
constexpr Duration kProbeGrace = 500ms;
// A handover for probes is the last one until the clients have stopped probing for this long.
constexpr Duration kMoveCooldown = 30s;
constexpr Duration kHandoverMemory = 2s;  // See StandbyObservation::has_just_handed_over.
// A proposal stops the match until it is decided, so a quorum must have just answered a read.
constexpr Duration kMaxQuorumAnswerAge = 50ms;
constexpr Duration kRetryInterval = 500ms;
// A handover that can wait does so until it would cost no client a snapshot: a leaving primary for
// up to this long, with its stagger, and a requested one until the request lapses.
constexpr Duration kMaxDeferral = 700ms;
constexpr Duration kMaxShortStall = 50ms;  // One tick at the lowest tick rate.
// From a standby's listing until distant clients have heard of it and have connected to it.
constexpr Duration kClientHandshakeTime = 700ms;

// True if clients receive the primary late or not at all, so that a stall costs them little.
bool is_urgent(HandoverReason reason) {
  return reason == HandoverReason::kClientsUnreachable || reason == HandoverReason::kSlowMachine ||
         reason == HandoverReason::kOverload || reason == HandoverReason::kGameCrashed ||
         reason == HandoverReason::kSlowRestore;
}

bool is_listed_and_usable(const StreamSet& streams, const ReplicationStream& stream) {
  return streams.is_listed(stream) && !stream.is_terminated() &&
         !stream.get_progress().health.is_diverged;
}

}  // namespace

Handover::Handover(ReplicaState& state, StreamSet& streams, const MatchConfig& previous,
                   TimePoint now)
    : state_(state),
      streams_(streams),
      inherited_tick_(state.log.get_last_tick()),
      predecessor_id_(previous.primary.id),
      promotion_time_(now) {
  state_.outcome_monitor.reset_sum();
  if (state_.probing_percent > kMinorityPercent && state_.config.has_member(previous.primary.id)) {
    move_cooldown_end_ = now + kMoveCooldown;
  }
}

bool Handover::is_active() const {
  const MatchConfig* const proposal = state_.channel.get_proposal();
  return successor_id_ != 0 || (proposal != nullptr && proposal->primary.id != state_.get_id());
}

void Handover::update(TimePoint now) {
  const MovePlan plan = update_plan(now);
  // A standby learns of the clients that have joined during its load only when it catches up.
  const bool has_caught_up_standby =
      std::ranges::any_of(streams_, [&](const ReplicationStream& stream) {
        const StandbyHealth& health = stream.get_progress().health;
        return streams_.is_listed(stream) && !is_outdated(health.game_readiness) &&
               !health.is_catching_up;
      });
  reason_since_ = (plan.reason || state_.is_draining) && has_caught_up_standby
                      ? std::min(reason_since_, now)
                      : kNever;
  takeover_allowed_since_ = plan.allows_takeover ? std::min(takeover_allowed_since_, now) : kNever;
  needs_takeover_ = takeover_allowed_since_ <= now - 2 * state_.options.failure_timeout;
  for (ReplicationStream& stream : streams_) {
    stream.set_too_slow(plan.replaces_standby && streams_.is_listed(stream));
  }
  if (state_.channel.get_proposal() == nullptr) {
    if (successor_id_ == 0 && plan.reason && plan.successor_id != 0 && now >= next_attempt_time_) {
      start(*plan.reason, plan.successor_id, now);
    }
    if (successor_id_ != 0) {
      propose_when_caught_up(now);
    }
  }
  updated_tick_ = state_.log.get_last_tick();
}

void Handover::record_crashes(std::vector<GameCrash> crashes) {
  crash_tick_ = state_.log.get_last_tick();
  crashes_ = std::move(crashes);
  next_attempt_time_ = TimePoint::min();
}

StandbyObservation Handover::observe_standby(const ReplicationStream& stream, TimePoint now) const {
  return {.id = stream.get_id(),
          .health = stream.get_progress().health,
          .is_responsive = stream.is_responsive(now) && !stream.get_progress().seal_time,
          .is_blocking = stream.is_blocking(),
          .is_known_to_clients = stream.get_listing_time() <= now - kClientHandshakeTime,
          .has_just_handed_over =
              stream.get_id() == predecessor_id_ && now < promotion_time_ + kHandoverMemory,
          .lacks_history = streams_.lacks_history(stream),
          .random_bits = stream.get_id() + state_.config.term};
}

OutcomeObservation Handover::observe_outcome(std::span<const StandbyObservation> standbys,
                                             TimePoint now) {
  const LogPosition last = state_.log.get_last_position();
  const Duration timeout = state_.options.failure_timeout;
  // A successor would wait for its game too.
  const bool awaits_game = state_.is_tick_running && state_.replicated_tick == last.tick &&
                           state_.release_time < now - timeout;
  const bool receives_clients = state_.host.get_client_receive_time() > now - timeout;
  // A pause that is over needs no move, and the worker's balancer knows where there is room.
  const bool lacked_cpu =
      receives_clients && (state_.rank.is_behind || now < state_.pause_detector.get_grace_end());
  if (awaits_game || lacked_cpu ||
      (inherited_tick_ > 0 && state_.replicated_tick <= inherited_tick_)) {
    probe_grace_end_ = now + kProbeGrace;
  }
  if (state_.replicated_tick >= timed_tick_) {
    release_delay_ = timed_tick_ != 0 ? now - timed_tick_time_ : release_delay_;
    timed_tick_ = last.tick > state_.replicated_tick ? last.tick : 0;
    timed_tick_time_ = now;
  }
  // Without clients, a degraded machine harms nobody.
  const bool counts_machine = (state_.rank.is_slow || state_.host.has_slow_probes()) &&
                              state_.host.get_connectivity().has_sessions;
  const bool has_other_route = std::ranges::any_of(
      standbys, [](const StandbyObservation& standby) { return standby.health.has_client_route; });
  return {.release_delay = std::max(release_delay_, now - timed_tick_time_),
          .stall_timeout = kStallTimeoutFactor * timeout,
          .counts_probes = now >= probe_grace_end_ && !last.is_final,
          .is_slow = counts_machine && state_.rank.is_slow,
          .has_slow_probes = counts_machine && state_.host.has_slow_probes(),
          .has_local_queue = state_.host.has_local_queue(),
          .receives_clients = receives_clients,
          .reaches_clients = state_.host.get_snapshot_acknowledgement_time() > now - 2 * timeout,
          .is_behind =
              state_.rank.is_behind || now < state_.pause_detector.get_grace_end() + kProbeGrace,
          .has_lost_route = has_other_route && !state_.host.reaches_most_clients(),
          .has_just_moved = now < move_cooldown_end_};
}

bool Handover::has_standby_restored_first() const {
  return state_.restoring_standby_id != 0 &&
         std::ranges::any_of(streams_, [&](const ReplicationStream& stream) {
           return stream.get_id() == state_.restoring_standby_id &&
                  is_listed_and_usable(streams_, stream) &&
                  stream.get_progress().health.game_readiness == GameReadiness::kCurrent;
         });
}

std::optional<HandoverReason> Handover::poll_fault(TimePoint now) {
  if (state_.is_diverged) {
    return HandoverReason::kDiverged;
  }
  if (has_game_crashed()) {
    return HandoverReason::kGameCrashed;
  }
  if (has_standby_restored_first()) {
    return HandoverReason::kSlowRestore;
  }
  if (!state_.is_draining) {
    leave_stagger_.reset();
  } else if (leave_stagger_.poll_delay_end(state_, now)) {
    return HandoverReason::kLeaving;
  }
  if (state_.unsaved_events.is_overdue(now) && state_.unsynced_events.is_overdue(now)) {
    return HandoverReason::kSlowDisk;
  }
  return std::nullopt;
}

MovePlan Handover::update_plan(TimePoint now) {
  std::array<StandbyObservation, kMaxStandbyCount> observations;
  std::size_t count = 0;
  for (const ReplicationStream& stream : streams_) {
    if (is_listed_and_usable(streams_, stream)) {
      observations.at(count++) = observe_standby(stream, now);
      if (now < move_cooldown_end_ &&
          stream.get_progress().health.probing_percent > kMajorityPercent) {
        move_cooldown_end_ = now + kMoveCooldown;
      }
    }
  }
  const std::span standbys(observations.data(), count);
  OutcomeMonitor& monitor = state_.outcome_monitor;
  monitor.record_attribution(attribute_outcome(observe_outcome(standbys, now), standbys), now);
  // The first frame carries the eviction after a crash.
  if (const LogPosition last = state_.log.get_last_position();
      last.tick == inherited_tick_ && !last.is_final && !state_.is_diverged &&
      !has_game_crashed() && !has_standby_restored_first()) {
    return {.replaces_standby = monitor.get_lasting_suspect() == Suspect::kStandby};
  }
  return plan_move({.fault = poll_fault(now),
                    .suspect = monitor.get_lasting_suspect(),
                    .request = now < request_.deadline ? std::optional(request_) : std::nullopt,
                    .standbys = standbys});
}

std::vector<Successor> Handover::list_successors(TimePoint now) const {
  std::vector<Successor> successors;
  for (const ReplicationStream& stream : streams_) {
    if (is_listed_and_usable(streams_, stream) &&
        is_ready_successor(observe_standby(stream, now), HandoverReason::kHighLoad)) {
      successors.push_back({stream.get_endpoint(), stream.get_progress().health.rank});
    }
  }
  return successors;
}

bool Handover::poll_quorum(TimePoint now) {
  return state_.channel.poll_quorum(kMaxQuorumAnswerAge, now);
}

// True if this primary and the standbys that acknowledge its frames are a quorum.
bool Handover::has_live_replica_quorum() const {
  return state_.channel.get_monitor().has_quorum(
      /*counts_self=*/true, [&](const VoterMonitor::Peer& peer) {
        const ReplicationStream* const stream = streams_.find(peer.endpoint.id);
        return stream != nullptr && !stream->is_lost();
      });
}

// Returns whether a handover that starts now would stop the match only briefly. It takes a round
// trip to the successor, one to the voters, and a message to the successor. A client whose address
// the successor lacks loses several round trips, so even unsaved events wait for that.
bool Handover::poll_short_stall(const ReplicationStream& successor, TimePoint now) {
  if (successor.get_progress().health.is_missing_clients) {
    return false;
  }
  const Duration path_time = successor.get_round_trip_time() * 3 / 2;
  // Waiting does not shorten the path to the successor.
  if (!is_optional() && (state_.unsaved_events.is_delayed(now) || path_time > kMaxShortStall)) {
    return poll_quorum(now);
  }
  if (now < next_measurement_time_ || !poll_quorum(now)) {
    return false;
  }
  if (state_.channel.get_monitor().get_round_trip_time() + path_time > kMaxShortStall) {
    // Reading on until one answer happens to be quick would predict nothing.
    next_measurement_time_ = now + kRetryInterval;
    return false;
  }
  return state_.log.get_last_tick() > updated_tick_;  // The next tick is furthest away now.
}

void Handover::start(HandoverReason reason, ReplicaId successor_id, TimePoint now) {
  reason_ = reason;
  is_deferrable_ = is_optional() || (!state_.is_diverged && !is_urgent(reason) &&
                                     now - kMaxDeferral < reason_since_);
  ReplicationStream* successor = streams_.find(successor_id);
  // On a full link, the queries may pass only once the ticks have stopped.
  if (!(is_deferrable_ ? poll_short_stall(*successor, now)
                       : poll_quorum(now) || (is_urgent(reason) && has_live_replica_quorum())) ||
      state_.is_tick_running) {
    return;
  }
  if (takeover_allowed_since_ != kNever) {
    // An initial checkpoint would keep the link full, and the successor cannot use this primary's
    // learners.
    streams_.remove_learners([](const ReplicationStream& /*learner*/) { return true; }, now);
    successor = streams_.find(successor_id);
  }
  start_time_ = now;
  successor_id_ = successor_id;
  // New frames would keep a full link full. So an urgent handover waits until the standbys would
  // have taken over if the last frames cannot reach them.
  timeout_time_ =
      now + (is_urgent(reason) ? kStallTimeoutFactor + 1 : 1) * state_.options.failure_timeout +
      successor->get_round_trip_time();
  successor->send_probe(now);
  state_.host.report_event(ReplicaEventKind::kHandoverStarted,
                           fmt::format("to node {}: {}", successor->get_endpoint().worker.node,
                                       describe_reason(reason)));
}

void Handover::propose_when_caught_up(TimePoint now) {
  const ReplicationStream* const successor = streams_.find(successor_id_);
  const bool is_ready = successor != nullptr && is_listed_and_usable(streams_, *successor) &&
                        is_ready_successor(observe_standby(*successor, now), reason_);
  if (successor == nullptr || now >= timeout_time_ ||
      (is_urgent(reason_) ? successor->is_lost() : !is_ready)) {
    successor_id_ = 0;
    next_attempt_time_ =
        now + (is_urgent(reason_) ? state_.options.failure_timeout : kRetryInterval);
    return;
  }
  // Its simulated tick shows that it holds the last frame and has not diverged.
  const Tick last_tick = state_.log.get_last_tick();
  const StreamProgress& progress = successor->get_progress();
  // Under rule D4, the other standby must reach min_tick too, to be able to continue alone.
  if (!is_ready || (state_.requires_all_standbys() && state_.replicated_tick < last_tick) ||
      std::min(progress.held_tick, progress.simulated_tick) < last_tick ||
      !(state_.channel.has_answered_since(start_time_ - kMaxQuorumAnswerAge) || poll_quorum(now))) {
    return;
  }
  successor_id_ = 0;
  if (is_deferrable_ && progress.health.is_missing_clients) {
    return;  // A client has joined in the last frames.
  }
  if (reason_ == HandoverReason::kClientsUnreachable) {
    state_.outcome_monitor.record_move();
  }
  MatchConfig proposal = state_.config;
  ++proposal.term;
  proposal.primary = successor->get_endpoint();
  if (reason_ == request_.reason) {
    std::ranges::replace(proposal.standbys, proposal.primary, state_.options.endpoint);
  } else {
    std::erase(proposal.standbys, proposal.primary);
    proposal.standbys.push_back(state_.options.endpoint);
  }
  proposal.min_tick = last_tick;
  if (has_game_crashed()) {
    write_game_crashes(crashes_, proposal);
  }
  state_.channel.propose(std::move(proposal), now);
}

}  // namespace tickwire::replication

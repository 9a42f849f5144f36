#include "replication/handover.h"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>

namespace tickwire::replication {
namespace {

// Clients also probe the standbys for a moment after an outage of their own.
constexpr Duration kMinProbingTime = 400ms;
// For this long after a new primary has released the missed ticks, probes are about the previous
// primary: the snapshots must reach the clients, and their next message the standbys.
constexpr Duration kProbeGraceAfterPromotion = 500ms;
constexpr Duration kMaxUsualReleaseDelay = 200ms;
// A proposal stops the match until it is decided, so a quorum must have just answered a read.
constexpr Duration kMaxQuorumAnswerAge = 50ms;
constexpr Duration kRetryInterval = 500ms;
constexpr std::uint64_t kLoadSpreadPermille = 200;
// A handover that can wait does so until it would cost no client a snapshot: a leaving primary for
// up to this long, with its stagger, and a requested one until the request lapses.
constexpr Duration kMaxDeferral = 700ms;
constexpr Duration kMaxShortStall = 50ms;  // One tick at the lowest tick rate.
// From a standby's listing until distant clients have heard of it and have connected to it.
constexpr Duration kClientHandshakeTime = 700ms;

// A standby that is leaving counts too: it serves the clients until it has another successor.
bool is_probed(const Follower& follower) {
  const StandbyHealth& health = follower.get_progress().health;
  return follower.is_promotable() && !health.is_lagging && health.is_probed_by_clients;
}

// True if clients receive the primary late or not at all, so that a stall costs them little.
bool is_urgent(HandoverReason reason) {
  return reason == HandoverReason::kClientsUnreachable || reason == HandoverReason::kSlowMachine ||
         reason == HandoverReason::kOverload || reason == HandoverReason::kGameCrashed;
}

}  // namespace

bool Handover::is_active() const {
  const MatchConfig* const proposal = state_.channel.get_proposal();
  return successor_id_ != 0 ||
         (proposal != nullptr && (proposal->primary.id != state_.get_id() || awaits_decision_));
}

void Handover::update(TimePoint now) {
  const std::optional<HandoverReason> reason = update_reason(now);
  reason_since_ = !reason && !state_.is_leaving ? kNever : std::min(reason_since_, now);
  awaits_decision_ = state_.channel.get_proposal() != nullptr && reason && is_urgent(*reason) &&
                     has_live_replica_quorum();
  if (state_.channel.get_proposal() == nullptr) {
    if (successor_id_ == 0 && reason && now >= next_attempt_time_) {
      start(*reason, now);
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

bool Handover::is_deferrable(HandoverReason reason, TimePoint now) const {
  return is_optional() ||
         (!state_.is_diverged && !is_urgent(reason) && now - kMaxDeferral < reason_since_);
}

std::optional<HandoverReason> Handover::update_reason(TimePoint now) {
  if (state_.log.get_last_tick() == inherited_tick_) {
    first_tick_time_ = now;  // The game may take long to restore.
  }
  const TimePoint replicated_time =
      state_.start_time + get_tick_offset(state_.replicated_tick, state_.options.tick_rate);
  has_caught_up_ |=
      now - replicated_time < kMaxUsualReleaseDelay || now - first_tick_time_ > kMaxLag;
  if (!has_caught_up_ || first_tick_time_ == now) {
    catch_up_time_ = now;
  }
  const bool is_new = inherited_tick_ > 0 && now - catch_up_time_ < kProbeGraceAfterPromotion;
  if (!is_new && !state_.log.get_last_position().is_final &&
      std::ranges::any_of(followers_, is_probed)) {
    probed_since_ = probed_since_.value_or(now);
    state_.probe_backoff.record_probe(now);
  } else {
    probed_since_.reset();
  }

  if (state_.is_diverged) {
    return HandoverReason::kDiverged;
  }
  if (has_game_crashed()) {
    return HandoverReason::kGameCrashed;
  }
  // The first frame carries the eviction after a crash.
  if (const LogPosition last = state_.log.get_last_position();
      last.tick == inherited_tick_ && !last.is_final) {
    return std::nullopt;
  }
  if (!state_.is_leaving) {
    leave_stagger_.reset();
  } else if (leave_stagger_.poll_delay_end(state_, now)) {
    return HandoverReason::kLeaving;
  }
  if (state_.unsaved_events.is_overdue(now) && state_.unsynced_events.is_overdue(now)) {
    return HandoverReason::kSlowDisk;
  }
  if (probed_since_ && now - *probed_since_ >= state_.probe_backoff.scale(kMinProbingTime)) {
    return HandoverReason::kClientsUnreachable;
  }
  return now < request_.deadline ? std::optional(request_.reason) : std::nullopt;
}

std::vector<Successor> Handover::list_successors(TimePoint now) const {
  std::vector<Successor> successors;
  for (const Follower& follower : followers_) {
    if (is_eligible(follower, now)) {
      successors.push_back({follower.get_endpoint(), follower.get_progress().health.rank});
    }
  }
  return successors;
}

bool Handover::is_eligible(const Follower& follower, TimePoint now) const {
  const StandbyHealth& health = follower.get_progress().health;
  const bool is_known_to_clients = follower.get_listing_time() <= now - kClientHandshakeTime;
  return followers_.is_listed(follower) && follower.is_responsive(now) &&
         !follower.get_progress().seal_time && follower.can_lead() && !health.is_catching_up &&
         (state_.is_diverged || has_game_crashed() ||
          ((follower.is_fit() || (probed_since_ && is_probed(follower))) && is_known_to_clients));
}

// Prefers a standby that the clients reach, and then the one with the lower rank. The handovers of
// one drain all see the same loads, so a random term spreads them over standbys of similar load.
Follower* Handover::select_successor(TimePoint now) {
  Follower* successor = nullptr;
  std::tuple<bool, bool, bool, bool, bool, bool, std::uint64_t> lowest_rank;
  for (Follower& follower : followers_) {
    const StandbyHealth& health = follower.get_progress().health;
    // Another standby may replace the requested successor, which a congested link may not reach.
    const bool is_alternative_successor =
        is_requested_ && follower.get_id() != request_.successor_id;
    if (!is_eligible(follower, now) ||
        (is_alternative_successor &&
         (request_.reason != HandoverReason::kSlowMachine || health.rank.is_slow))) {
      continue;
    }
    const std::tuple rank(
        is_alternative_successor, !is_probed(follower), health.is_leaving,
        followers_.lacks_history(follower), health.rank.is_slow, health.is_missing_clients,
        health.rank.load_permille + state_.host.get_entropy().draw_id() % kLoadSpreadPermille);
    if (successor == nullptr || rank < lowest_rank) {
      successor = &follower;
      lowest_rank = rank;
    }
  }
  return successor;
}

bool Handover::poll_quorum(TimePoint now) {
  return state_.channel.poll_quorum(kMaxQuorumAnswerAge, now);
}

// True if this primary and the standbys that acknowledge its frames are a quorum.
bool Handover::has_live_replica_quorum() const {
  return state_.channel.get_monitor().has_quorum(
      /*counts_self=*/true, [&](const VoterMonitor::Peer& peer) {
        const Follower* const follower = followers_.find(peer.endpoint.id);
        return follower != nullptr && !follower->is_lost();
      });
}

// Returns whether a handover that starts now would stop the match only briefly. It takes a round
// trip to the successor, one to the voters, and a message to the successor. A client whose address
// the successor lacks loses several round trips, so even unsaved events wait for that.
bool Handover::poll_short_stall(const Follower& successor, TimePoint now) {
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

void Handover::start(HandoverReason reason, TimePoint now) {
  is_requested_ = reason == request_.reason;
  is_deferrable_ = is_deferrable(reason, now);
  Follower* successor = select_successor(now);
  if (successor == nullptr) {
    return;
  }
  const ReplicaId successor_id = successor->get_id();
  // On a full link, the queries may pass only once the ticks have stopped.
  if (!(is_deferrable_ ? poll_short_stall(*successor, now)
                       : poll_quorum(now) || (is_urgent(reason) && has_live_replica_quorum())) ||
      state_.is_tick_running) {
    return;
  }
  if (reason == HandoverReason::kSlowMachine) {
    // A seed would keep the link full, and the successor cannot use this primary's spares.
    followers_.remove_spares([](const Follower& /*spare*/) { return true; }, now);
    successor = followers_.find(successor_id);
  }
  reason_ = reason;
  start_time_ = now;
  successor_id_ = successor_id;
  // New frames would keep a full link full. So an urgent handover waits until the standbys would
  // have taken over if the last frames cannot reach them.
  is_urgent_ = is_urgent(reason) || probed_since_;
  timeout_time_ = now +
                  (is_urgent_ ? kStallTimeoutFactor + 1 : 1) * state_.options.failure_timeout +
                  successor->get_round_trip_time();
  successor->send_probe(now);
  state_.host.report_event(ReplicaEventKind::kHandoverStarted,
                           fmt::format("to node {}: {}", successor->get_endpoint().worker.node,
                                       describe_reason(reason)));
}

void Handover::propose_when_caught_up(TimePoint now) {
  const Follower* const successor = followers_.find(successor_id_);
  if (successor == nullptr || now >= timeout_time_ ||
      (is_urgent_ ? successor->is_lost() : !is_eligible(*successor, now))) {
    successor_id_ = 0;
    next_attempt_time_ = now + (is_urgent_ ? state_.options.failure_timeout : kRetryInterval);
    return;
  }
  // Its simulated tick shows that it holds the last frame and has not diverged.
  const Tick last_tick = state_.log.get_last_tick();
  const FollowerProgress& progress = successor->get_progress();
  if (!is_eligible(*successor, now) ||
      std::min(progress.held_tick, progress.simulated_tick) < last_tick ||
      !(state_.channel.has_answered_since(start_time_ - kMaxQuorumAnswerAge) || poll_quorum(now))) {
    return;
  }
  successor_id_ = 0;
  if (is_deferrable_ && progress.health.is_missing_clients) {
    return;  // A client has joined in the last frames.
  }
  if (reason_ == HandoverReason::kClientsUnreachable) {
    state_.probe_backoff.record_handover();
  }
  MatchConfig proposal = state_.config;
  ++proposal.term;
  proposal.primary = successor->get_endpoint();
  if (is_requested_) {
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

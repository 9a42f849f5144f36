#include "replication/primary.h"

#include <fmt/core.h>

#include <algorithm>

#include "replication/watermarks.h"

namespace tickwire::replication {

Primary::Primary(ReplicaState& state, FollowerSet& followers, const MatchConfig& previous,
                 TimePoint now)
    : state_(state),
      followers_(followers),
      reconfiguration_(state, followers),
      handover_(state, followers),
      witnesses_(state),
      update_time_(now) {
  state_.log.drop_incomplete_frames();
  state_.requests_takeover = false;
  followers_.apply_config(now);
  record_member_changes(previous, now);
}

void Primary::handle_config(const MatchConfig& previous, TimePoint now) {
  const MatchConfig& config = state_.config;
  state_.requests_takeover = false;
  for (const ReplicaEndpoint& standby : previous.standbys) {
    if (!config.has_member(standby.id)) {
      if (state_.outcome_monitor.get_lasting_suspect() == Suspect::kStandby) {
        state_.outcome_monitor.record_move();
      }
      state_.host.report_event(ReplicaEventKind::kStandbyRemoved,
                               fmt::format("the standby on node {} {}", standby.worker.node,
                                           followers_.find(standby.id)->describe_condition()));
    }
  }
  // A removed standby discards itself when it learns of this revision, so it is never listed again.
  followers_.remove_learners(
      [&](const Follower& follower) { return previous.has_member(follower.get_id()); }, now);
  followers_.apply_config(now);
  record_member_changes(previous, now);
}

void Primary::record_member_changes(const MatchConfig& previous, TimePoint now) {
  for (Follower& follower : followers_) {
    if (followers_.is_listed(follower) && previous.term != 0 &&
        !previous.has_member(follower.get_id())) {
      follower.set_listing_time(now);
    }
  }
  for (const VoterEndpoint& voter : previous.list_voters()) {
    if (previous.term != 0 && previous.has_member(voter.id) &&
        !state_.config.has_member(voter.id)) {
      witnesses_.exclude_machine(voter.worker.machine, now);
    }
  }
}

void Primary::update(TimePoint now) {
  update_time_ = now;
  advance_watermarks(state_, followers_, reconfiguration_.get_next_standbys(), now);
  propose_finish_if_due(now);
  if (state_.requires_all_standbys()) {
    detect_stragglers(now);
  }
  if (!handover_.is_active()) {
    reconfiguration_.update(now);
  }
  handover_.update(now);
  // A new revision would restart a takeover.
  if (!handover_.is_active() && !has_sealed_follower() && !state_.is_end_saved()) {
    witnesses_.repair_witnesses(now);
  }
  state_.channel.get_monitor().send_periodic_messages(
      /*is_releasing=*/now - state_.release_time < state_.options.failure_timeout, now);
  // After the last frame, the standbys cannot notice from a stall that this primary hears nothing.
  state_.requests_takeover =
      handover_.needs_takeover() ||
      (state_.log.get_last_position().is_final && state_.saved_tick < state_.log.get_last_tick() &&
       !has_following_standby());

  if (std::ranges::any_of(followers_, [&](const Follower& follower) {
        return !followers_.is_listed(follower) || followers_.lacks_history(follower);
      })) {
    announce_transfer(now + state_.options.failure_timeout, now);
  }

  const bool is_unreplicated = state_.replicated_tick < state_.log.get_last_tick();
  for (Follower& follower : followers_) {
    const bool is_behind = follower.get_progress().acknowledged_tick < state_.log.get_last_tick();
    follower.set_probes_reduced(is_stepping_down());
    follower.update(
        (is_unreplicated && is_behind && !follower.is_lost()) || handover_.is_awaiting(follower),
        now);
  }
  check_for_successor(now);
  report_protection();
}

void Primary::announce_transfer(TimePoint end_time, TimePoint now) {
  if (std::exchange(state_.transfer_end_time, std::max(state_.transfer_end_time, end_time)) > now) {
    return;
  }
  for (Follower& follower : followers_) {
    if (followers_.is_listed(follower)) {
      follower.send_probe(now);
    }
  }
}

void Primary::detect_stragglers(TimePoint now) {
  Tick leading_tick = 0;
  for (const Follower& follower : followers_) {
    if (followers_.is_listed(follower)) {
      leading_tick = std::max(leading_tick, follower.get_progress().acknowledged_tick);
    }
  }
  for (Follower& follower : followers_) {
    if (followers_.is_listed(follower)) {
      follower.detect_straggling(leading_tick, now);
    }
  }
}

// Conditions that change with time alone are evaluated at least once per heartbeat interval.
TimePoint Primary::get_next_deadline() const {
  return state_.config.standby_count == 0 ? kNever : update_time_ + state_.get_heartbeat_interval();
}

bool Primary::can_append_frame() const {
  const LogPosition last = state_.log.get_last_position();
  return state_.simulated_tick == last.tick && !last.is_final && !state_.is_diverged &&
         !abort_request_ && !handover_.is_active() && !is_replication_window_full(state_) &&
         !is_fenced_by_seal() && !are_all_followers_unreachable();
}

bool Primary::has_following_standby() const {
  return std::ranges::any_of(followers_, [&](const Follower& follower) {
    return followers_.is_listed(follower) && !follower.is_lost() &&
           !follower.get_progress().seal_time;
  });
}

// Its ticks cannot be released in this term.
bool Primary::is_fenced_by_seal() const {
  return has_sealed_follower() && !has_following_standby();
}

bool Primary::has_sealed_follower() const {
  return std::ranges::any_of(followers_, [](const Follower& follower) {
    return follower.get_progress().seal_time.has_value();
  });
}

// Its ticks could not be released, and a successor would run them again.
bool Primary::are_all_followers_unreachable() const {
  return followers_.size() > 0 && std::ranges::all_of(followers_, [](const Follower& follower) {
           return follower.get_liveness() != PeerLiveness::kResponsive ||
                  !follower.has_log_position();
         });
}

void Primary::append_frame(ByteSpan frame, FrameFlags flags, ByteSpan hints, TimePoint now) {
  check(can_append_frame(), "append_frame requires can_append_frame");
  state_.log.append_frame(frame, flags);
  ++state_.simulated_tick;
  for (Follower& follower : followers_) {
    follower.send_new_slices(hints, now);
    if ((state_.config.standbys.size() == 1 || state_.requires_all_standbys()) &&
        followers_.is_listed(follower)) {
      follower.schedule_early_repeat(now);
    }
  }
}

void Primary::request_abort(AbortRequest request) {
  if (!abort_request_) {
    abort_request_ = std::move(request);
  }
}

void Primary::propose_finish_if_due(TimePoint now) {
  const auto may_succeed = [&](const Follower& follower) {
    const StandbyHealth& health = follower.get_progress().health;
    return followers_.is_listed(follower) && !follower.is_terminated() && !health.is_diverged &&
           health.diverged_tick == 0;
  };
  if (state_.is_diverged && std::ranges::none_of(followers_, may_succeed)) {
    request_abort({AbortCause::kDivergence, "no replica can reproduce the match's frames"});
  }
  if (state_.channel.get_proposal() != nullptr) {
    return;
  }
  if (state_.is_end_saved()) {
    state_.propose_end_when_linked(now);
  } else if (abort_request_) {
    state_.propose_abort(*abort_request_, now);
  }
}

// A primary that no standby follows may have been replaced, which the voters can tell.
void Primary::check_for_successor(TimePoint now) {
  if (state_.config.standby_count > 0 && !has_following_standby()) {
    state_.channel.poll_quorum(2 * state_.options.failure_timeout, now);
  }
}

std::vector<ReplicaEndpoint> Primary::list_ready_standbys() const {
  std::vector<ReplicaEndpoint> standbys;
  for (const Follower& follower : followers_) {
    if (followers_.is_listed(follower) && follower.can_lead()) {
      standbys.push_back(follower.get_endpoint());
    }
  }
  return standbys;
}

int Primary::count_live_voters() const {
  const VoterMonitor& monitor = state_.channel.get_monitor();
  int count = 1;
  for (const VoterMonitor::Peer& peer : monitor.get_peers()) {
    const Follower* const follower = followers_.find(peer.endpoint.id);
    const PeerLiveness liveness = follower != nullptr
                                      ? follower->get_liveness()
                                      : monitor.get_liveness(peer.endpoint.id, update_time_);
    count += liveness < PeerLiveness::kSilent ? 1 : 0;
  }
  return count;
}

bool Primary::has_promotable_standby() const {
  return std::ranges::any_of(followers_, [&](const Follower& follower) {
    return followers_.is_listed(follower) && follower.is_promotable();
  });
}

bool Primary::has_ready_standby() const {
  return std::ranges::any_of(followers_, [&](const Follower& follower) {
    return followers_.is_listed(follower) && follower.can_lead();
  });
}

// An earlier primary may have saved the events up to min_tick. A lost standby stays listed until it
// is replaced, but its disk may be gone.
bool Primary::has_durable_standby(EventSequence first_event) const {
  const Tick last_saved_event_tick =
      std::min(std::max(state_.saved_tick, state_.config.min_tick), state_.get_last_event_tick());
  return state_.config.standby_count == 0 ||
         get_twice_durable_tick(state_, followers_, first_event, /*counts_lost_standbys=*/false) >=
             std::max<Tick>(last_saved_event_tick, 1);
}

Tick Primary::get_diverged_tick() const {
  Tick tick = 0;
  for (const Follower& follower : followers_) {
    tick = std::max(tick, follower.get_progress().health.diverged_tick);
  }
  return tick;
}

void Primary::report_protection() {
  const auto is_complete = [&](const Follower& follower) {
    return followers_.is_listed(follower) && !followers_.lacks_history(follower) &&
           follower.get_progress().health.first_event >= state_.first_event;
  };
  if (is_completion_unreported_ &&
      std::ranges::count_if(followers_, is_complete) == state_.config.standby_count) {
    is_completion_unreported_ = false;
    state_.host.report_event(ReplicaEventKind::kStandbySetComplete, {});
  }
  const bool is_protected = state_.config.standby_count == 0 || has_promotable_standby();
  if (was_protected_ && !is_protected) {
    state_.host.report_event(ReplicaEventKind::kNoPromotableStandby,
                             "every listed standby is lost or has diverged");
  }
  was_protected_ = is_protected;
}

}  // namespace tickwire::replication

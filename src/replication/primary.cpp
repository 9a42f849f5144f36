#include "replication/primary.h"

#include <fmt/core.h>

#include <algorithm>

#include "replication/watermarks.h"

namespace tickwire::replication {

Primary::Primary(ReplicaState& state, StreamSet& streams, const MatchConfig& previous,
                 TimePoint now)
    : state_(state),
      streams_(streams),
      reconfiguration_(state, streams),
      handover_(state, streams, previous, now),
      witnesses_(state),
      start_time_(now),
      update_time_(now) {
  state_.log.drop_incomplete_frames();
  state_.inherited_tick = state_.log.get_last_tick();
  state_.requests_takeover = false;
  streams_.apply_config(now);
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
                                           streams_.find(standby.id)->describe_condition()));
    }
  }
  // A removed standby discards itself when it learns of this revision, so it is never listed again.
  streams_.remove_learners(
      [&](const ReplicationStream& stream) { return previous.has_member(stream.get_id()); }, now);
  streams_.apply_config(now);
  record_member_changes(previous, now);
}

void Primary::record_member_changes(const MatchConfig& previous, TimePoint now) {
  for (ReplicationStream& stream : streams_) {
    if (streams_.is_listed(stream) && previous.term != 0 && !previous.has_member(stream.get_id())) {
      stream.set_listing_time(now);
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
  // A pause beyond the margin of rule L8 may have hidden the start of a suspension.
  is_suspended_ |= now - std::exchange(update_time_, now) > state_.get_unreachable_timeout() / 5;
  is_suspended_ = may_be_aborted_elsewhere();
  if (!is_suspended_) {
    advance_watermarks(state_, streams_, reconfiguration_.get_next_standbys(), now);
  }
  propose_finish_if_due(now);
  if (state_.requires_all_standbys()) {
    detect_stragglers(now);
  }
  if (!handover_.is_active()) {
    reconfiguration_.update(now);
  }
  handover_.update(now);
  // A new revision would restart a takeover.
  if (!handover_.is_active() && !has_sealed_standby() && !state_.is_end_saved()) {
    witnesses_.repair_witnesses(now);
  }
  state_.channel.get_monitor().send_periodic_messages(
      /*is_releasing=*/now - state_.release_time < state_.options.failure_timeout, now);
  // After the last frame, the standbys cannot notice from a stall that this primary hears nothing.
  state_.requests_takeover =
      handover_.needs_takeover() ||
      (state_.log.get_last_position().is_final && state_.saved_tick < state_.log.get_last_tick() &&
       !has_following_standby());

  if (std::ranges::any_of(streams_, [&](const ReplicationStream& stream) {
        return !streams_.is_listed(stream) || streams_.lacks_history(stream);
      })) {
    announce_transfer(now + state_.options.failure_timeout, now);
  }

  const bool is_unreplicated = state_.replicated_tick < state_.log.get_last_tick();
  for (ReplicationStream& stream : streams_) {
    const bool is_behind = stream.get_progress().acknowledged_tick < state_.log.get_last_tick();
    stream.set_probes_reduced(is_stepping_down());
    stream.update(
        (is_unreplicated && is_behind && !stream.is_lost()) || handover_.is_awaiting(stream), now);
  }
  check_for_successor(now);
  report_protection();
}

void Primary::announce_transfer(TimePoint end_time, TimePoint now) {
  if (std::exchange(state_.transfer_end_time, std::max(state_.transfer_end_time, end_time)) > now) {
    return;
  }
  for (ReplicationStream& stream : streams_) {
    if (streams_.is_listed(stream)) {
      stream.send_probe(now);
    }
  }
}

void Primary::detect_stragglers(TimePoint now) {
  Tick leading_tick = 0;
  for (const ReplicationStream& stream : streams_) {
    if (streams_.is_listed(stream)) {
      leading_tick = std::max(leading_tick, stream.get_progress().acknowledged_tick);
    }
  }
  for (ReplicationStream& stream : streams_) {
    if (streams_.is_listed(stream)) {
      stream.detect_straggling(leading_tick, now);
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
         !is_fenced_by_seal() && !are_all_receivers_unreachable() && !may_be_aborted_elsewhere();
}

// Rule L8. With a quorum, this primary would have removed a silent standby long before. The margin
// covers the drift of the clocks, and the ticks that are on their way to the clients. A standby
// that turns out to be gone during a suspension may have aborted the match first, so it still
// counts.
bool Primary::may_be_aborted_elsewhere() const {
  const TimePoint oldest_contact_time = update_time_ - state_.get_unreachable_timeout() * 4 / 5;
  const std::size_t silent_count =
      std::ranges::count_if(streams_, [&](const ReplicationStream& stream) {
        return std::max(stream.get_progress().contact_time, start_time_) < oldest_contact_time &&
               (is_suspended_ || !stream.is_terminated()) && streams_.is_listed(stream);
      });
  const auto may_vote = [&](const VoterEndpoint& witness) {
    return state_.channel.get_monitor().get_liveness(witness.id, update_time_) !=
           PeerLiveness::kTerminated;
  };
  return silent_count > 0 &&
         state_.config.is_quorum(silent_count,
                                 std::ranges::count_if(state_.config.witnesses, may_vote));
}

bool Primary::has_following_standby() const {
  return std::ranges::any_of(streams_, [&](const ReplicationStream& stream) {
    return streams_.is_listed(stream) && !stream.is_lost() && !stream.get_progress().seal_time;
  });
}

// Its ticks cannot be released in this term.
bool Primary::is_fenced_by_seal() const { return has_sealed_standby() && !has_following_standby(); }

bool Primary::has_sealed_standby() const {
  return std::ranges::any_of(streams_, [](const ReplicationStream& stream) {
    return stream.get_progress().seal_time.has_value();
  });
}

// Its ticks could not be released, and a successor would run them again.
bool Primary::are_all_receivers_unreachable() const {
  return streams_.size() > 0 && std::ranges::all_of(streams_, [](const ReplicationStream& stream) {
           return stream.get_liveness() != PeerLiveness::kResponsive || !stream.has_log_position();
         });
}

void Primary::append_frame(ByteSpan frame, FrameFlags flags, ByteSpan hints, TimePoint now) {
  check(can_append_frame(), "append_frame requires can_append_frame");
  state_.log.append_frame(frame, flags);
  ++state_.simulated_tick;
  for (ReplicationStream& stream : streams_) {
    stream.send_new_slices(hints, now);
    if ((state_.config.standbys.size() == 1 || state_.requires_all_standbys()) &&
        streams_.is_listed(stream)) {
      stream.schedule_early_repeat(now);
    }
  }
}

void Primary::request_abort(AbortRequest request) {
  if (!abort_request_) {
    abort_request_ = std::move(request);
  }
}

void Primary::propose_finish_if_due(TimePoint now) {
  const auto may_succeed = [&](const ReplicationStream& stream) {
    const StandbyHealth& health = stream.get_progress().health;
    return streams_.is_listed(stream) && !stream.is_terminated() && !health.is_diverged &&
           health.diverged_tick == 0;
  };
  if (state_.is_diverged && std::ranges::none_of(streams_, may_succeed)) {
    request_abort({AbortCause::kDivergence, "no replica can reproduce the match's frames"});
  }
  if (state_.channel.get_proposal() != nullptr) {
    return;
  }
  if (state_.is_end_saved()) {
    state_.propose_end_when_linked(abort_request_, now);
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
  for (const ReplicationStream& stream : streams_) {
    if (streams_.is_listed(stream) && stream.can_lead()) {
      standbys.push_back(stream.get_endpoint());
    }
  }
  return standbys;
}

ReplicaId Primary::find_unused_standby() const {
  const auto standby = std::ranges::find_if(streams_, [&](const ReplicationStream& stream) {
    return streams_.is_listed(stream) && stream.can_lead() &&
           stream.get_progress().health.game_readiness == GameReadiness::kUnused;
  });
  return standby == streams_.end() ? 0 : standby->get_id();
}

int Primary::count_live_voters() const {
  const VoterMonitor& monitor = state_.channel.get_monitor();
  int count = 1;
  for (const VoterMonitor::Peer& peer : monitor.get_peers()) {
    const ReplicationStream* const stream = streams_.find(peer.endpoint.id);
    const PeerLiveness liveness = stream != nullptr
                                      ? stream->get_liveness()
                                      : monitor.get_liveness(peer.endpoint.id, update_time_);
    count += liveness < PeerLiveness::kSilent ? 1 : 0;
  }
  return count;
}

bool Primary::has_promotable_standby() const {
  return std::ranges::any_of(streams_, [&](const ReplicationStream& stream) {
    return streams_.is_listed(stream) && stream.is_promotable();
  });
}

bool Primary::has_ready_standby() const {
  return std::ranges::any_of(streams_, [&](const ReplicationStream& stream) {
    return streams_.is_listed(stream) && stream.can_lead();
  });
}

// A frame that a receiver has not reported yet may give it the saved state.
bool Primary::has_possible_successor() const {
  return std::ranges::any_of(streams_, [&](const ReplicationStream& stream) {
    const StreamProgress& progress = stream.get_progress();
    const bool lacks_state = progress.health.diverged_tick != 0 ||
                             progress.health.game_readiness == GameReadiness::kLost;
    return stream.has_log_position() && !stream.is_terminated() && !progress.health.is_diverged &&
           (!lacks_state || progress.held_tick < state_.log.get_last_tick());
  });
}

// An earlier primary may have saved the events up to min_tick. A lost standby stays listed until it
// is replaced, but its disk may be gone.
bool Primary::has_durable_standby(EventSequence first_event) const {
  const Tick last_saved_event_tick =
      std::min(std::max(state_.saved_tick, state_.config.min_tick), state_.get_last_event_tick());
  return state_.config.standby_count == 0 ||
         get_twice_durable_tick(state_, streams_, first_event, /*counts_lost_standbys=*/false) >=
             std::max<Tick>(last_saved_event_tick, 1);
}

FullStateRequest Primary::get_full_state_request() const {
  FullStateRequest request;
  for (const ReplicationStream& stream : streams_) {
    const StandbyHealth& health = stream.get_progress().health;
    request.tick = std::max(request.tick, health.diverged_tick);
    request.has_diverged |=
        health.diverged_tick != 0 && health.game_readiness != GameReadiness::kLost;
  }
  return request;
}

void Primary::report_protection() {
  const auto is_complete = [&](const ReplicationStream& stream) {
    return streams_.is_listed(stream) && !streams_.lacks_history(stream) &&
           stream.get_progress().health.first_event >= state_.first_event;
  };
  if (is_completion_unreported_ &&
      std::ranges::count_if(streams_, is_complete) == state_.config.standby_count) {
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

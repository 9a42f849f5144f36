#include "scenario/runner/match_tracker.h"

#include <fmt/core.h>

#include "match/match_id.h"

namespace tickwire {
namespace {

using State = TrackedMatch::State;

constexpr int kClockSampleCount = 8;
// Two clocks drift apart by at most 50 ppm.
constexpr int kMinTimePerDrift = 20'000;
// No drift of a clock moves a start time this far.
constexpr Duration kMinScheduleReset = 1s;
constexpr Duration kStatusRetryDelay = 50ms;
// A fault explains the loss of a replica that is detected up to this long after it has ended.
constexpr Duration kMaxLossDetectionDelay = 1s;

bool is_open(const TrackedMatch& match) { return match.state <= State::kRunning; }

std::optional<PlacedReplica> find_replica(const TrackedMatch& match, ReplicaId id) {
  if (const auto seeded = match.seeded_replicas.find(id); seeded != match.seeded_replicas.end()) {
    return seeded->second;
  }
  if (!match.configurations.empty()) {
    const std::vector<PlacedReplica>& members = match.configurations.back().replicas;
    if (const auto member = std::ranges::find(members, id, &PlacedReplica::id);
        member != members.end()) {
      return *member;
    }
  }
  return std::nullopt;
}

void close_proposal(TrackedMatch& match, TimePoint time) {
  if (!match.proposals.empty()) {
    match.proposals.back().interval.end = std::min(match.proposals.back().interval.end, time);
  }
}

void record_proposal(TrackedMatch& match, const NodeEvent& event) {
  close_proposal(match, event.time);
  PendingConfiguration proposal{.interval = {event.time, kNever}};
  for (const ReplicaId id : event.replica_ids) {
    const std::optional<PlacedReplica> replica = find_replica(match, id);
    if (!replica) {
      return;
    }
    proposal.replicas.push_back(*replica);
  }
  match.proposals.push_back(std::move(proposal));
}

}  // namespace

MatchTracker::MatchTracker(RunState& state, StartHandler handle_start)
    : state_(state), handle_start_(std::move(handle_start)) {
  for (int index = 0; index < state.scenario.cluster.get_total_node_count(); ++index) {
    node_indices_[state.host.get_node_name(index)] = index;
  }
}

void MatchTracker::create_match(std::size_t number, int generation) {
  if (number % state_.options.shard_count != state_.options.shard_index) {
    return;
  }
  TrackedMatch& match = state_.matches.emplace_back(
      TrackedMatch{.id = fmt::format("{}-{}{}", state_.options.match_id_prefix, number,
                                     generation == 0 ? "" : fmt::format(".{}", generation)),
                   .number = number,
                   .generation = generation,
                   .request_time = state_.get_now()});
  matches_by_id_[match.id] = &match;
  if (!state_.options.is_cluster_external) {
    match.last_proposal_time = state_.get_now();
  }
  const Scenario& scenario = state_.scenario;
  if (generation == 0 && number < static_cast<std::size_t>(scenario.match.count)) {
    ++state_.record.requested_match_count;
  }
  MatchSpec spec{.match_id = scenario.match.generated_ids ? "" : match.id,
                 .seed = state_.random.draw_bits() | 1,
                 .player_capacity = static_cast<std::size_t>(scenario.match.player_count),
                 .tick_rate = scenario.match.tick_rate,
                 .standby_count = scenario.cluster.standby_count,
                 .failure_tolerance = scenario.match.failure_tolerance,
                 .parameters = scenario.parameters,
                 .allows_fault_injection = needs_match_fault_injection(scenario),
                 .max_downlink_kbit_s = scenario.match.max_downlink_kbit_s};
  state_.control.call(
      CreateMatchRequest{.spec = std::move(spec), .preferred_node = state_.options.preferred_node},
      [this, &match](const ControlResponse& response, TimePoint send_time) {
        handle_creation(match, response);
        if (const auto* status = std::get_if<MatchStatus>(&response.body)) {
          adopt_generated_id(match, status->summary.match_id);
          handle_status(match, *status, send_time);
        }
      });
}

void MatchTracker::refresh_match(TrackedMatch& match) {
  match.is_status_stale = match.is_status_requested;
  if (match.is_status_requested || !is_open(match)) {
    return;
  }
  match.is_status_requested = true;
  const auto handle_response = [this, &match](const ControlResponse& response,
                                              TimePoint send_time) {
    match.is_status_requested = false;
    if (const auto* status = std::get_if<MatchStatus>(&response.body)) {
      handle_status(match, *status, send_time);
    }
    if (match.is_status_stale) {
      refresh_match(match);
    }
  };
  state_.control.call(GetMatchRequest{match.id}, handle_response, match.primary_node);
}

void MatchTracker::request_end(TrackedMatch& match) {
  match.end_request_time = std::min(match.end_request_time, state_.get_now());
  state_.control.call(
      EndMatchRequest{match.id},
      [this, &match](const ControlResponse&, TimePoint) { refresh_match(match); },
      match.primary_node);
}

void MatchTracker::mark_ended(TrackedMatch& match) {
  if (is_open(match)) {
    match.state = State::kEnded;
    match.has_ended_early = match.end_request_time == kNever;
    if (!state_.is_draining()) {
      create_match(match.number, match.generation + 1);
    }
    match.end_time = state_.get_now();
  }
}

void MatchTracker::mark_aborted(TrackedMatch& match, const std::string& reason) {
  if (is_open(match)) {
    match.state = State::kAborted;
    match.end_time = state_.get_now();
    match.abort_reason = reason;
    ++state_.record.matches_aborted[reason];
    state_.record.aborted_match_ids.push_back(match.id);
  }
}

void MatchTracker::handle_node_event(int node_index, const NodeEvent& event) {
  const auto entry = matches_by_id_.find(event.match_id);
  if (entry == matches_by_id_.end()) {
    if (is_generated_match_id(event.match_id)) {
      early_events_[event.match_id].emplace_back(node_index, event);
    }
    return;
  }
  TrackedMatch& match = *entry->second;
  const bool is_proposal =
      event.kind == NodeEventKind::kReconfigurationStarted && !event.replica_ids.empty();
  if (event.kind == NodeEventKind::kMatchStarted || event.kind == NodeEventKind::kPrimaryChanged ||
      is_proposal) {
    match.last_proposal_time = state_.get_now();
  }
  if (is_proposal) {
    record_proposal(match, event);
  }
  switch (event.kind) {
    case NodeEventKind::kStandbySeeded:
      for (const ReplicaId id : event.replica_ids) {
        match.seeded_replicas[id] = {id, node_index, event.time, /*is_time_exact=*/true};
      }
      return;
    case NodeEventKind::kPrimaryChanged:
      record_replica_loss(match, event.time);
      handle_primary_change(match, event.term, node_index);
      ++state_.record.primary_change_count;
      state_.record.primary_changes.push_back(
          {match.id, event.term, event.detail.starts_with("handover")});
      break;
    case NodeEventKind::kStandbyRemoved:
      record_replica_loss(match, event.time);
      break;
    case NodeEventKind::kStandbySetComplete:
      if (const auto loss_time = std::exchange(match.replica_loss_time, std::nullopt)) {
        state_.record.standby_rebuild_ms.record(to_milliseconds(event.time - *loss_time));
      }
      break;
    case NodeEventKind::kStandbyDiverged:
      state_.add_incident(Incident::Kind::kStandbyDiverged, match, "diverged: " + event.detail);
      return;
    case NodeEventKind::kScheduleReset:
      ++state_.record.schedule_reset_count;
      return;
    case NodeEventKind::kMatchEnded:
      if (match.end_request_time == kNever) {
        refresh_match(match);  // It may have no client that reports the end.
      }
      return;
    case NodeEventKind::kMatchAborted:
      refresh_match(match);  // For the last members.
      mark_aborted(match, event.detail);
      return;
    default:
      return;
  }
  close_proposal(match, event.time);  // Each of these events follows a new revision.
  refresh_match(match);
}

void MatchTracker::handle_decided_record(const MatchSummary& record) {
  has_decided_records_ = true;
  update_voters(record);
  // A status names only the records that had a quorum when it was requested.
  if (TrackedMatch* const match = find_match(record);
      match != nullptr && match->state == State::kRunning) {
    update_configuration(*match, record);
  }
}

void MatchTracker::finish() {
  for (const TrackedMatch& match : state_.matches) {
    if (match.replica_loss_time && match.state != State::kAborted &&
        state_.scenario.cluster.standby_count > 0) {
      state_.record.standby_rebuild_ms.record(
          to_milliseconds(std::min(match.end_time, state_.get_now()) - *match.replica_loss_time));
    }
  }
}

void MatchTracker::handle_creation(TrackedMatch& match, const ControlResponse& response) {
  if (response.status.is_ok() || match.state != State::kRequested) {
    return;
  }
  match.state = State::kRefused;
  const StatusCode code = response.status.get_code();
  ++state_.record.matches_refused[std::string(to_string(code))];
  state_.add_incident(code == StatusCode::kResourceExhausted ? Incident::Kind::kOverloadRefusal
                                                             : Incident::Kind::kOtherRefusal,
                      match, "was refused: " + response.status.get_message());
}

void MatchTracker::handle_status(TrackedMatch& match, const MatchStatus& status,
                                 TimePoint send_time) {
  if (match.state == State::kRequested) {
    match.incarnation = status.summary.incarnation;
  }
  if (!has_decided_records_ && status.summary.term >= match.term) {
    update_voters(status.summary);
  }
  if (status.summary.phase == MatchPhase::kUnresolved) {
    state_.add_incident(Incident::Kind::kUnresolved, match, "was unresolved");
  }
  // Without the nodes' events, each new term counts as one change of the primary.
  if (state_.options.is_cluster_external && status.summary.term > std::max<Term>(match.term, 1)) {
    state_.record.primary_change_count += status.summary.term - std::max<Term>(match.term, 1);
    match.term = status.summary.term;
  }
  if (status.summary.phase == MatchPhase::kAborted || match.state == State::kAborted) {
    update_configuration(match, status.summary);
    mark_aborted(match, status.summary.end_reason);
  } else if (status.summary.phase == MatchPhase::kEnded) {
    mark_ended(match);
  } else if (is_open(match)) {
    update_configuration(match, status.summary);
    if (status.progress) {
      update_start_time(match, status, send_time);
    } else if (match.state == State::kRequested) {
      state_.timers.run_after(kStatusRetryDelay, [this, &match] { refresh_match(match); });
    }
  }
}

void MatchTracker::adopt_generated_id(TrackedMatch& match, const std::string& id) {
  if (!state_.scenario.match.generated_ids) {
    return;
  }
  match.id = id;
  matches_by_id_[id] = &match;
  for (const auto& [node_index, event] : std::exchange(early_events_[id], {})) {
    handle_node_event(node_index, event);
  }
}

void MatchTracker::update_voters(const MatchSummary& summary) {
  std::vector<ObservedVoters>& history =
      state_.voter_histories[{summary.match_id, summary.incarnation}];
  const auto previous = history.empty() ? std::span<PlacedReplica>() : history.back().voters;
  ObservedVoters observed{.time = state_.get_now()};
  const TrackedMatch* const match = find_match(summary);
  const auto add_voter = [&](const ReplicaEndpoint& voter) {
    if (match != nullptr && match->seeded_replicas.contains(voter.id)) {
      observed.voters.push_back(match->seeded_replicas.at(voter.id));
    } else if (const auto known = std::ranges::find(previous, voter.id, &PlacedReplica::id);
               known != previous.end()) {
      observed.voters.push_back(*known);
    } else if (const std::optional<int> node_index = find_node(voter)) {
      // A value can be decided long after its new witness was killed.
      const bool is_killed = state_.host.has_worker_stopped(*node_index, voter.worker.id);
      observed.voters.push_back({voter.id, *node_index, is_killed ? TimePoint() : observed.time});
    }
  };
  add_voter(summary.primary);
  std::ranges::for_each(summary.standbys, add_voter);
  const std::size_t replica_count = observed.voters.size();
  std::ranges::for_each(summary.witnesses, add_voter);
  observed.witness_count = observed.voters.size() - replica_count;
  history.push_back(std::move(observed));
}

void MatchTracker::update_configuration(TrackedMatch& match, const MatchSummary& summary) {
  if (summary.term < match.term) {
    return;
  }
  handle_primary_change(match, summary.term, find_node(summary.primary));

  // An aborted match had these members at its abort, however late a status names them.
  ObservedConfiguration configuration{.time = std::min(state_.get_now(), match.end_time),
                                      .primary_worker_id = summary.primary.worker.id};
  // A proposal can commit after its proposer has died, and is then observed late.
  const TimePoint first_seen_time = match.last_proposal_time.value_or(configuration.time);
  const auto add_replica = [&](const ReplicaEndpoint& replica) {
    const std::optional<int> node_index = find_node(replica);
    if (!node_index) {
      return;
    }
    configuration.replicas.push_back(
        find_replica(match, replica.id)
            .value_or(PlacedReplica{replica.id, *node_index, first_seen_time}));
  };
  add_replica(summary.primary);
  std::ranges::for_each(summary.standbys, add_replica);
  match.configurations.push_back(std::move(configuration));
}

// With a foreign clock, the primary made its report between `send_time` and now, which bounds the
// start time on this clock. Each further sample narrows the bounds.
void MatchTracker::update_start_time(TrackedMatch& match, const MatchStatus& status,
                                     TimePoint send_time) {
  const MatchProgress& progress = *status.progress;
  if (!state_.options.is_cluster_external) {
    if (match.state == State::kRequested) {
      match.start_time = progress.start_time;
      match.state = State::kRunning;
      handle_start_(match);
    }
    return;
  }
  const Duration elapsed = progress.report_time - progress.start_time;
  const Duration offset = elapsed + match.schedule_shift;
  const TimeInterval sample{send_time - offset, state_.get_now() - offset};
  if (match.state == State::kRunning) {
    if (sample.start - match.start_time > kMinScheduleReset) {
      ++state_.record.schedule_reset_count;
      match.schedule_shift += sample.start - match.start_time;
      match.start_time_bounds.reset();
      return;
    }
    // A sample that misses the start time shows drift between the clocks.
    if (std::optional<TimeInterval>& bounds = match.start_time_bounds) {
      bounds = {std::min(bounds->start, sample.end), std::max(bounds->end, sample.start)};
    }
    return;
  }
  TimeInterval known = convert_start_time(status).value_or(sample);
  known = known.overlaps(sample) ? known : sample;  // The machine may have rebooted.
  const TimeInterval bounds = match.start_time_bounds.value_or(known).intersect(sample);
  match.start_time_bounds = bounds;
  if (++clock_sample_counts_[match.id] < kClockSampleCount) {
    refresh_match(match);
    return;
  }
  match.start_time = bounds.start + (bounds.end - bounds.start) / 2;
  match.state = State::kRunning;
  handle_start_(match);
}

// A status request passes a control plane before it reaches the primary, so its bounds are wide and
// lopsided. An offset that was measured directly, before the load, is better while it is recent.
std::optional<TimeInterval> MatchTracker::convert_start_time(const MatchStatus& status) const {
  const auto entry = state_.options.clock_offsets.find(status.summary.primary.worker.node);
  if (entry == state_.options.clock_offsets.end()) {
    return std::nullopt;
  }
  const Duration drift = (state_.get_now() - state_.start_time) / kMinTimePerDrift;
  return TimeInterval{status.progress->start_time + entry->second.min - drift,
                      status.progress->start_time + entry->second.max + drift};
}

void MatchTracker::handle_primary_change(TrackedMatch& match, Term term,
                                         std::optional<int> node_index) {
  if (term >= match.term) {
    match.term = term;
    match.primary_node = node_index;
  }
}

// The loss dates from the fault that caused it, if there is one.
void MatchTracker::record_replica_loss(TrackedMatch& match, TimePoint detection_time) const {
  if (match.replica_loss_time || match.configurations.empty()) {
    return;
  }
  TimePoint loss_time = detection_time;
  for (const PlacedReplica& replica : match.configurations.back().replicas) {
    for (const auto& [fault, interval] : state_.faults.get_faults(replica.node_index)) {
      if (takes_replicas(fault.action) && interval.start >= replica.first_seen_time &&
          interval.extend_end(kMaxLossDetectionDelay).contains(detection_time)) {
        loss_time = std::min(loss_time, interval.start);
      }
    }
  }
  match.replica_loss_time = loss_time;
}

TrackedMatch* MatchTracker::find_match(const MatchSummary& summary) const {
  const auto entry = matches_by_id_.find(summary.match_id);
  return entry != matches_by_id_.end() && entry->second->incarnation == summary.incarnation
             ? entry->second
             : nullptr;
}

std::optional<int> MatchTracker::find_node(const ReplicaEndpoint& replica) const {
  const auto entry = node_indices_.find(replica.worker.node);
  return entry == node_indices_.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace tickwire

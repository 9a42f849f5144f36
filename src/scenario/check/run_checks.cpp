#include "scenario/check/run_checks.h"

#include <fmt/core.h>

#include <array>
#include <ranges>

#include "scenario/check/overload_check.h"
#include "tickwire/connection_status.h"

namespace tickwire {
namespace {

// The director learns of a new configuration, and a cluster of the end of a fault, within this.
constexpr Duration kObservationDelay = 500ms;
// A match aborts once its replicas have been unreachable for 10 s.
constexpr Duration kMaxAbortDelay = 15s;
constexpr Duration kSessionTimeout = 10s;
// A machine or store that has come back may need this long until it serves again.
constexpr Duration kRecoveryTime = 3s;

// A shorter level load fits in kPrimaryFaultTimeout along with the rest of a failover.
constexpr Duration kMinExemptLoadTime = 500ms;
// A primary of a small cluster restores its deleted record within this time.
constexpr Duration kRecordRestorationTime = 5s;

using FaultFilter = bool (*)(const Fault&, const Scenario&);
using Members = std::span<const PlacedReplica>;  // From the primary on.

bool is_replica_loss(const Fault& fault, const Scenario& /*scenario*/) {
  return takes_replicas(fault.action);
}

bool is_any_fault(const Fault& /*fault*/, const Scenario& /*scenario*/) { return true; }

// A killed replica stays lost when its node restarts.
std::vector<TimeInterval> list_hits(const RunState& state, const PlacedReplica& replica,
                                    FaultFilter filter) {
  std::vector<TimeInterval> hits;
  for (const auto& [fault, interval] : state.faults.get_faults(replica.node_index)) {
    if (!filter(fault, state.scenario)) {
      continue;
    }
    if (!is_kill(fault.action)) {
      hits.push_back(interval.extend_end(kObservationDelay));
    } else if (replica.first_seen_time < interval.end ||
               (!replica.is_time_exact &&
                replica.first_seen_time < interval.start + kObservationDelay)) {
      hits.push_back({interval.start, kNever});
    }
  }
  return hits;
}

bool has_two_hits(const RunState& state, Members replicas, const TimeInterval& interval,
                  FaultFilter filter) {
  std::vector<TimeInterval> earlier_hits;
  for (const PlacedReplica& replica : replicas) {
    const std::vector<TimeInterval> hits = list_hits(state, replica, filter);
    for (const TimeInterval& hit : hits) {
      const TimeInterval part = hit.intersect(interval);
      if (replicas.size() == 1 ? !part.is_empty() : part.overlaps_any(earlier_hits)) {
        return true;
      }
    }
    earlier_hits.insert(earlier_hits.end(), hits.begin(), hits.end());
  }
  return false;
}

// Calls `predicate(replicas, part)` for each observed configuration, with the part of `interval` in
// which it may have applied.
bool holds_in_any_configuration(const TrackedMatch& match, const TimeInterval& interval,
                                const auto& predicate) {
  TimePoint end_time = kNever;
  for (const ObservedConfiguration& configuration : std::views::reverse(match.configurations)) {
    const TimeInterval validity{configuration.time - kObservationDelay, end_time};
    if (predicate(configuration.replicas, validity.intersect(interval))) {
      return true;
    }
    end_time = configuration.time;
  }
  return false;
}

// The same, and for each proposal while it was undecided.
bool holds_in_any_configuration_or_proposal(const TrackedMatch& match, const TimeInterval& interval,
                                            const auto& predicate) {
  return holds_in_any_configuration(match, interval, predicate) ||
         std::ranges::any_of(match.proposals, [&](const PendingConfiguration& proposal) {
           return predicate(proposal.replicas, proposal.interval.intersect(interval));
         });
}

bool has_two_hits(const RunState& state, const TrackedMatch& match, const TimeInterval& interval,
                  FaultFilter filter) {
  return holds_in_any_configuration_or_proposal(
      match, interval, [&](Members replicas, const TimeInterval& part) {
        return has_two_hits(state, replicas, part, filter);
      });
}

TimeInterval extend_start(const TimeInterval& interval, Duration duration) {
  return {interval.start - duration, interval.end};
}

bool was_cluster_up(const RunState& state, const TimeInterval& interval, int machine_count) {
  const TimeInterval extended = extend_start(interval, kRecoveryTime);
  return state.options.is_cluster_external ||
         (state.faults.had_store_majority(extended) &&
          state.faults.count_healthy_machines(extended) >= machine_count);
}

// Nothing is released from one copy, so a match stalls while its only standby is replaced.
bool had_fault_of_only_standby(const RunState& state, const TrackedMatch& match,
                               const TimeInterval& interval) {
  const auto is_hit = [&](Members replicas, const TimeInterval& part) {
    return replicas.size() == 2 &&
           part.overlaps_any(list_hits(state, replicas.back(), disables_replicas));
  };
  return holds_in_any_configuration_or_proposal(match, interval, is_hit);
}

// Any fault of a primary can start a takeover or a handover.
bool had_primary_fault(const RunState& state, const TrackedMatch& match,
                       const TimeInterval& interval, FaultFilter filter = is_any_fault) {
  const auto is_hit = [&](Members replicas, const TimeInterval& part) {
    return !replicas.empty() && part.overlaps_any(list_hits(state, replicas.front(), filter));
  };
  return holds_in_any_configuration(match, interval, is_hit);
}

// Without its record a match can replace neither a failed primary nor its only standby.
bool had_fault_without_record(const RunState& state, const TrackedMatch& match,
                              const TimeInterval& interval) {
  return std::ranges::any_of(match.record_deletion_times, [&](TimePoint time) {
    const TimeInterval missing{time, time + kRecordRestorationTime};
    const TimeInterval extended = extend_start(missing, kPrimaryFaultTimeout);
    return missing.overlaps(interval) &&
           (had_primary_fault(state, match, extended, disables_replicas) ||
            had_fault_of_only_standby(state, match, extended));
  });
}

// A standby that has diverged cannot lead until the primary has sent it the full state.
bool was_primary_lost_during_divergence(const RunState& state, const TrackedMatch& match,
                                        const TimeInterval& interval) {
  return std::ranges::any_of(state.incidents, [&](const Incident& incident) {
    const TimePoint time = incident.interval.start;
    const TimeInterval recovery{time - kObservationDelay, time + kObservationDelay};
    return incident.kind == Incident::Kind::kStandbyDiverged && incident.match == &match &&
           had_primary_fault(state, match, recovery.intersect(interval), is_replica_loss);
  });
}

// True if faults during `interval` explain the match's abort.
bool has_abort_cause(const RunState& state, const TrackedMatch& match,
                     const TimeInterval& interval) {
  return state.options.allows_aborts || match.has_crashed_game ||
         has_lost_two_replicas(state, match, interval) ||
         had_fault_without_record(state, match, interval) ||
         was_primary_lost_during_divergence(state, match, interval);
}

// True if the match aborted, and the cause of the abort may precede `time`.
bool was_abort_pending(const RunState& state, const TrackedMatch& match, TimePoint time) {
  if (match.state != TrackedMatch::State::kAborted) {
    return false;
  }
  const TimeInterval cause_interval{match.end_time - kMaxAbortDelay, time};
  return !cause_interval.is_empty() && has_abort_cause(state, match, cause_interval);
}

// A replica may load the game when it becomes a standby, after its seed or after a handover.
bool has_become_standby(const TrackedMatch& match, ReplicaId id, const TimeInterval& interval) {
  for (const ObservedConfiguration& configuration : std::views::reverse(match.configurations)) {
    if (configuration.time >= interval.end) {
      continue;
    }
    const Members replicas = configuration.replicas;
    const auto member = std::ranges::find(replicas, id, &PlacedReplica::id);
    if (member == replicas.end() || member == replicas.begin()) {
      return true;
    }
    if (configuration.time <= interval.start) {
      break;
    }
  }
  return false;
}

// A takeover waits if the primary fails while each remaining standby is still loading the game.
bool was_waiting_for_game_load(const RunState& state, const TrackedMatch& match,
                               const TimeInterval& interval) {
  const Duration load_time = from_milliseconds(state.scenario.match.extra_load_cost_ms);
  const auto has_no_loaded_replica = [&](Members replicas, const TimeInterval& part) {
    const auto is_disabled = [&](const PlacedReplica& replica) {
      return part.overlaps_any(list_hits(state, replica, disables_replicas));
    };
    return !replicas.empty() && is_disabled(replicas.front()) &&
           std::ranges::all_of(replicas.subspan(1), [&](const PlacedReplica& standby) {
             return is_disabled(standby) ||
                    has_become_standby(match, standby.id, {interval.start - load_time, part.end});
           });
  };
  return load_time >= kMinExemptLoadTime &&
         holds_in_any_configuration_or_proposal(match, extend_start(interval, kPrimaryFaultTimeout),
                                                has_no_loaded_replica);
}

// True if no design could have kept the match playing during `interval`. Without the store's
// majority, that takes only one disabled replica: the primary, or the only standby.
bool was_match_disabled(const RunState& state, const TrackedMatch& match,
                        const TimeInterval& interval) {
  const TimeInterval extended = extend_start(interval, kPrimaryFaultTimeout);
  const int machine_count = state.scenario.cluster.get_machine_count();
  return was_abort_pending(state, match, interval.end) ||
         has_two_hits(state, match, extended, disables_replicas) ||
         had_fault_without_record(state, match, extended) ||
         state.faults.count_healthy_machines(extended) < std::min(machine_count, 2) ||
         (!state.faults.had_store_majority(extended) &&
          (had_primary_fault(state, match, extended) ||
           had_fault_of_only_standby(state, match, extended)));
}

// A primary does not tick while its handover is undecided, which lasts through an election.
bool had_election_during_handover(const RunState& state, const TrackedMatch& match,
                                  const TimeInterval& interval) {
  const TimeInterval extended = extend_start(interval, kPrimaryFaultTimeout);
  return state.faults.had_store_fault(extended) &&
         std::ranges::any_of(match.primary_fault_times,
                             [&](TimePoint time) { return extended.contains(time); });
}

// A client knows only the members that it last heard of. If all their machines stay down, it needs
// a new token, even if the match has survived on members that were added in between.
bool were_known_members_down(const RunState& state, const TrackedMatch& match,
                             TimePoint disconnect_time) {
  const TimePoint silence_start = disconnect_time - kSessionTimeout;
  const auto is_down = [&](const PlacedReplica& replica) {
    return std::ranges::any_of(
        state.faults.get_faults(replica.node_index), [&](const AppliedFault& applied) {
          return takes_replicas(applied.fault.action) &&
                 applied.interval.contains(silence_start + kObservationDelay) &&
                 applied.interval.contains(disconnect_time);
        });
  };
  return holds_in_any_configuration(match, {silence_start - kObservationDelay, silence_start},
                                    [&](Members replicas, const TimeInterval& part) {
                                      return !part.is_empty() &&
                                             std::ranges::all_of(replicas, is_down);
                                    });
}

// Token expiry compares the wall clocks of two nodes.
bool was_token_refused_for_clock_jump(const RunState& state, const Incident& incident) {
  const bool is_expiry_error =
      incident.description.ends_with(to_string(DisconnectReason::kTokenExpired)) ||
      incident.description.ends_with(to_string(DisconnectReason::kTokenIssuedInFuture));
  const TimeInterval join_interval = extend_start(incident.interval, kSessionTimeout);
  const auto has_clock_jump = [&](int node_index) {
    return std::ranges::any_of(state.faults.get_faults(node_index),
                               [&](const AppliedFault& applied) {
                                 return applied.fault.action == FaultAction::kClockJump &&
                                        applied.interval.overlaps(join_interval);
                               });
  };
  return is_expiry_error &&
         std::ranges::any_of(std::views::iota(0, state.scenario.cluster.node_count),
                             has_clock_jump);
}

// True if nodes reported refusals for the incident's match, and each had lowered its rate first.
bool had_refusing_nodes_lowest_rate(const RunState& state, const Incident& incident) {
  const TimeInterval interval =
      extend_start(incident.interval, kSessionTimeout).extend_end(kObservationDelay);
  auto refusals =
      state.node_refusals | std::views::filter([&](const NodeRefusal& refusal) {
        return refusal.match_id == incident.match->id && interval.contains(refusal.time);
      });
  return !refusals.empty() && std::ranges::all_of(refusals, [&](const NodeRefusal& refusal) {
    return had_minimum_rate(state, refusal);
  });
}

// A later outage of the primary has its own deadline. So has a fault that can stall the match, if
// the client had resumed and was playing when it came.
bool has_later_fault(const Incident& incident) {
  const TimeInterval& interval = incident.interval;
  const auto has_time_before = [&](const std::vector<TimePoint>& times, TimePoint end) {
    return std::ranges::any_of(times,
                               [&](TimePoint time) { return interval.start < time && time < end; });
  };
  const TimePoint play_end = incident.last_play_time > interval.start
                                 ? *incident.last_play_time + kObservationDelay
                                 : interval.start;
  return has_time_before(incident.match->outage_times, interval.end) ||
         has_time_before(incident.match->stall_fault_times, std::min(play_end, interval.end));
}

bool is_expected_incident(const RunState& state, const Incident& incident) {
  const TrackedMatch& match = *incident.match;
  const TimeInterval& interval = incident.interval;
  const int replica_count = state.scenario.cluster.standby_count + 1;
  switch (incident.kind) {
    case Incident::Kind::kOverloadRefusal:
      return state.options.is_cluster_external || had_refusing_nodes_lowest_rate(state, incident) ||
             !was_cluster_up(state, interval, replica_count);
    case Incident::Kind::kOtherRefusal:
    case Incident::Kind::kUnanswered:
      return match.state == TrackedMatch::State::kAborted || match.has_ended_early ||
             was_token_refused_for_clock_jump(state, incident) ||
             was_waiting_for_game_load(state, match, interval) ||
             !was_cluster_up(state, interval, replica_count) ||
             was_match_disabled(state, match, interval);
    case Incident::Kind::kDisconnect:
      return match.state == TrackedMatch::State::kAborted ||
             were_known_members_down(state, match, interval.start) ||
             (was_match_disabled(state, match, TimeInterval::of_instant(interval.start)) &&
              was_match_disabled(state, match,
                                 TimeInterval::of_instant(interval.start - kSessionTimeout / 2)));
    case Incident::Kind::kResumeMissed:
      // The end is requested only once the clients have resumed and their inputs are acknowledged.
      return match.end_request_time < interval.end || has_later_fault(incident) ||
             // The client has a second deadline, which is later by the load time.
             (interval.get_duration() <= kPrimaryFaultTimeout &&
              was_waiting_for_game_load(state, match, interval)) ||
             was_match_disabled(state, match, interval);
    case Incident::Kind::kRateMissed:
      return had_fault_of_only_standby(state, match, interval) ||
             had_election_during_handover(state, match, interval) ||
             was_waiting_for_game_load(state, match, interval) ||
             was_match_disabled(state, match, interval);
    case Incident::Kind::kStandbyDiverged:
      return state.scenario.simulation.game_variant == GameVariant::kMisdeclared;
    case Incident::Kind::kNotDrained:
      return was_match_disabled(state, match, interval);
  }
  return false;
}

std::string_view describe_check(Incident::Kind kind) {
  constexpr auto kDescriptions = std::to_array<std::string_view>(
      {"refusals for overload by a node that had not lowered its snapshot rate to 20/s",
       "refusals for a reason other than overload", "clients with a working link were disconnected",
       "clients with a working link did not resume in time",
       "seconds with fewer than 20 snapshots on a link that carries them",
       "requests or joins had no outcome", "clients or matches did not drain",
       "standbys diverged, so the game is not deterministic or its save and load omit state"});
  return kDescriptions.at(static_cast<std::size_t>(kind));
}

bool is_abort_expected(const RunState& state, const TrackedMatch& match) {
  return has_abort_cause(state, match,
                         extend_start(TimeInterval::of_instant(match.end_time), kMaxAbortDelay));
}

}  // namespace

bool has_lost_two_replicas(const RunState& state, const TrackedMatch& match,
                           const TimeInterval& interval) {
  return has_two_hits(state, match, interval, is_replica_loss);
}

std::vector<std::string> list_run_failures(const RunState& state) {
  std::vector<std::string> failures;
  for (const TrackedMatch& match : state.matches) {
    if (match.state == TrackedMatch::State::kAborted && !is_abort_expected(state, match)) {
      failures.push_back(fmt::format(
          "{} aborted {:.3f} s after the start, though no faults took two of its replicas: {}",
          match.id, to_seconds(match.end_time - state.start_time), match.abort_reason));
    }
  }
  std::map<Incident::Kind, std::vector<const Incident*>> incidents_by_kind;
  for (const Incident& incident : state.incidents) {
    if (!is_expected_incident(state, incident)) {
      incidents_by_kind[incident.kind].push_back(&incident);
    }
  }
  for (const auto& [kind, incidents] : incidents_by_kind) {
    const Incident& first = *incidents.front();
    failures.push_back(fmt::format(
        "{} {}; the first, {:.3f} s after the start: {} {}", incidents.size(), describe_check(kind),
        to_seconds(first.interval.start - state.start_time), first.match->id, first.description));
  }
  return failures;
}

}  // namespace tickwire

#include "scenario/check/run_checks.h"

#include <fmt/core.h>

#include <array>
#include <ranges>
#include <set>

#include "scenario/check/fault_facts.h"
#include "scenario/check/overload_check.h"
#include "tickwire/connection_status.h"

namespace tickwire {
namespace {

using namespace fault_facts;

// A match aborts once its replicas have been unreachable for 10 s.
constexpr Duration kMaxAbortDelay = 15s;

// True if the match was aborted, and a request or the faults before `time` justify that.
bool is_abort_justified(const RunState& state, const TrackedMatch& match, TimePoint time) {
  if (match.state != TrackedMatch::State::kAborted || time <= match.end_time - kMaxAbortDelay) {
    return false;
  }
  const TimeInterval interval{match.end_time - kMaxAbortDelay, time};
  const bool was_requested =
      time > match.end_request_time && match.abort_reason.starts_with("the backend aborted");
  return state.options.allows_aborts || was_requested ||
         has_lost_too_many_replicas(state, match, interval) ||
         was_majority_killed_or_partitioned(state, match, interval);
}

// True if no design could have kept the match playing during `interval`. Without a quorum,
// that takes only a disabled only standby, or a fault of the primary, after which a standby may
// stay sealed.
bool was_match_disabled(const RunState& state, const TrackedMatch& match,
                        const TimeInterval& interval) {
  const TimeInterval extended = extend_start(interval, kPrimaryFaultTimeout);
  const int machine_count = state.scenario.cluster.get_machine_count();
  const bool needs_new_member = had_primary_fault(state, match, extended, disables_replicas) ||
                                had_fault_of_required_standby(state, match, extended) ||
                                exceeds_tolerance(state, match, extended, disables_replicas);
  return is_abort_justified(state, match, interval.end) ||
         (needs_new_member &&
          (exceeds_tolerance(state, match, extended, disables_replicas) ||
           count_usable_machines(state, extended) < std::min(machine_count, 2))) ||
         (had_no_quorum(state, match, extended) &&
          (had_primary_fault(state, match, extended) ||
           had_primary_fault_without_quorum(state, match, interval.end) ||
           had_fault_of_required_standby(state, match, extended)));
}

// An input can wait for the running fsync and for its own, which then take nearly 2 s together.
bool delays_acknowledgements(const Fault& fault, const Scenario& /*scenario*/) {
  return fault.action == FaultAction::kSlowDisk && fault.delay_ms >= 900;
}

bool fills_disk(const Fault& fault, const Scenario& /*scenario*/) {
  return fault.action == FaultAction::kDiskFull;
}

// True if an acknowledgement needed a full disk during `interval`, and no machine could replace it.
bool had_irreplaceable_full_disk(const RunState& state, const TrackedMatch& match,
                                 const TimeInterval& interval) {
  return count_usable_machines(state, interval) <
             std::min(state.scenario.cluster.get_machine_count(), 2) &&
         (had_primary_fault(state, match, interval, fills_disk) ||
          had_fault_of_required_standby(state, match, interval, fills_disk) ||
          exceeds_tolerance(state, match, interval, fills_disk));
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
         std::ranges::any_of(std::views::iota(0, state.scenario.cluster.get_total_node_count()),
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

// Nodes that someone else runs report no refusals, so only the clients' own measurement is left.
bool had_external_cluster_lowest_rate(const RunState& state, const Incident& incident) {
  const TimeInterval interval =
      extend_start(incident.interval, kSessionTimeout).extend_end(kObservationDelay);
  auto witnesses = state.clients | std::views::filter([&](const TrackedClient& client) {
                     return client.play_interval.start <= incident.interval.start &&
                            client.play_interval.end >= interval.end;
                   });
  return witnesses.empty() || std::ranges::any_of(witnesses, [&](const TrackedClient& client) {
           return interval.overlaps_any(client.minimum_rate_intervals);
         });
}

// True if the match may have run its last tick by `time`. An end has as much time as a failover to
// reach the clients.
bool may_have_ended(const TrackedMatch& match, TimePoint time) {
  if (match.has_ended_early) {
    return match.end_time <= time + kPrimaryFaultTimeout;
  }
  return match.end_request_time < time && (time <= match.end_request_time + kPrimaryFaultTimeout ||
                                           (match.state == TrackedMatch::State::kEnded &&
                                            match.end_time <= time + kObservationDelay));
}

// True if no promise covers the incident.
bool is_expected_incident(const RunState& state, const Incident& incident) {
  const TrackedMatch& match = *incident.match;
  const TimeInterval& interval = incident.interval;
  const bool has_ended = may_have_ended(match, interval.end);
  // After its last tick a match sends no snapshot, and its clients wait until the end is saved
  // on two machines, and decided.
  const bool has_ended_on_request =
      (has_ended && !match.has_ended_early) ||
      (match.end_request_time < interval.end &&
       (had_no_quorum(state, match, extend_start(interval, kPrimaryFaultTimeout)) ||
        count_usable_machines(state, extend_start(interval, kPrimaryFaultTimeout)) <
            std::min(state.scenario.cluster.get_machine_count(), 2)));
  switch (incident.kind) {
    case Incident::Kind::kOverloadRefusal:
      return (state.options.is_cluster_external
                  ? had_external_cluster_lowest_rate(state, incident)
                  : had_refusing_nodes_lowest_rate(state, incident)) ||
             was_creation_impossible(state, match, interval);
    case Incident::Kind::kOtherRefusal:
      return has_ended || was_token_refused_for_clock_jump(state, incident) ||
             was_creation_impossible(state, match, interval) ||
             was_match_disabled(state, match, interval);
    case Incident::Kind::kUnanswered:
      // A status and a token need a quorum read, even if the match keeps playing.
      return was_creation_impossible(state, match, interval) ||
             ((match.state == TrackedMatch::State::kRequested ||
               incident.description.ends_with("without a token")) &&
              had_no_quorum(state, match, interval)) ||
             was_match_disabled(state, match, interval);
    case Incident::Kind::kDisconnect:
      return is_abort_justified(state, match, interval.end) ||
             (may_have_ended(match, interval.start - kSessionTimeout + kPrimaryFaultTimeout) &&
              incident.description.ends_with(to_string(DisconnectReason::kConnectTimedOut))) ||
             (was_match_disabled(state, match, TimeInterval::of_instant(interval.start)) &&
              was_match_disabled(state, match,
                                 TimeInterval::of_instant(interval.start - kSessionTimeout / 2)));
    case Incident::Kind::kResumeMissed:
      return has_ended_on_request || has_later_fault(incident) ||
             was_match_disabled(state, match, interval);
    case Incident::Kind::kRateMissed:
      return has_ended_on_request || was_replacing_required_standby(state, match, interval) ||
             was_match_disabled(state, match, interval);
    case Incident::Kind::kStandbyDiverged:
      return state.scenario.simulation.game_variant == GameVariant::kMisdeclared;
    case Incident::Kind::kNotDrained:
      return was_match_disabled(state, match, interval) ||
             (match.end_request_time != kNever && had_no_quorum(state, match, interval));
    case Incident::Kind::kUndecodable:
      return false;
    case Incident::Kind::kAcknowledgementMissed:
      return !state.options.has_simulated_disks ||
             exceeds_tolerance(state, match, interval, delays_acknowledgements) ||
             had_irreplaceable_full_disk(state, match, interval);
    case Incident::Kind::kUnresolved:
      return state.options.allows_aborts ||
             had_no_quorum(state, match, extend_start(interval, kRecoveryTime)) ||
             has_lost_all_replicas(state, match, extend_start(interval, kRecoveryTime));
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
       "standbys diverged, so the game is not deterministic or its save and load omit state",
       "answers had the phase unresolved, though no faults took all replicas or a majority of the "
       "voters",
       "times a client could not decode a snapshot",
       "times a replicated input was not acknowledged within 2 s"});
  return kDescriptions.at(static_cast<std::size_t>(kind));
}

bool had_members_on_one_machine(const RunState& state, const TrackedMatch& match) {
  return std::ranges::any_of(match.configurations, [&](const ObservedConfiguration& configuration) {
    std::set<int> machines;
    for (const PlacedReplica& replica : configuration.replicas) {
      machines.insert(state.scenario.cluster.get_machine_index(replica.node_index));
    }
    return machines.size() < configuration.replicas.size();
  });
}

// A creation that completes during the drain causes no incident, but nothing has been measured.
// A fault can make a creation repeat the loads that the scenario has made slow.
bool has_measured_no_match(const RunState& state) {
  const auto is_measured_or_impossible = [&](const TrackedMatch& match) {
    return (!match.configurations.empty() &&
            match.configurations.front().time < state.measured_interval.end) ||
           was_creation_impossible(state, match, {state.start_time, state.get_now()});
  };
  return !state.matches.empty() && std::ranges::none_of(state.matches, is_measured_or_impossible) &&
         (state.scenario.faults.empty() || state.scenario.match.extra_load_cost_ms == 0);
}

}  // namespace

std::vector<std::string> list_run_failures(const RunState& state) {
  std::vector<std::string> failures;
  for (const TrackedMatch& match : state.matches) {
    if (match.state == TrackedMatch::State::kAborted &&
        !is_abort_justified(state, match, TimeInterval{{}, match.end_time}.extend_end(1ns).end)) {
      failures.push_back(
          fmt::format("{} aborted {:.3f} s after the start, though it lost no more replicas than "
                      "it tolerates: {}",
                      match.id, to_seconds(match.end_time - state.start_time), match.abort_reason));
    }
    if (!state.options.is_cluster_external && had_members_on_one_machine(state, match)) {
      failures.push_back(fmt::format("{} had two replicas on one machine", match.id));
    }
  }
  std::map<Incident::Kind, std::vector<const Incident*>> groups;
  for (const Incident& incident : state.incidents) {
    if (!is_expected_incident(state, incident)) {
      groups[incident.kind].push_back(&incident);
    }
  }
  for (const auto& [kind, incidents] : groups) {
    const Incident& first = *incidents.front();
    failures.push_back(fmt::format(
        "{} {}; the first, {:.3f} s after the start: {} {}", incidents.size(), describe_check(kind),
        to_seconds(first.interval.start - state.start_time), first.match->id, first.description));
  }
  if (failures.empty() && has_measured_no_match(state)) {
    failures.push_back(
        fmt::format("no match was created in the {:.3f} s of warmup_s and duration_s",
                    to_seconds(state.measured_interval.end - state.start_time)));
  }
  return failures;
}

}  // namespace tickwire

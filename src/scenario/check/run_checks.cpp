#include "scenario/check/run_checks.h"

#include <fmt/core.h>

#include <array>
#include <ranges>
#include <set>

#include "scenario/check/known_issue.h"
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

using FaultFilter = bool (*)(const Fault&, const Scenario&);
using Members = std::span<const PlacedReplica>;  // From the primary on.

bool is_replica_loss(const Fault& fault, const Scenario& /*scenario*/) {
  return takes_replicas(fault.action);
}

bool is_throttle(const Fault& fault, const Scenario& scenario) {
  return fault.action == FaultAction::kSlowNetwork && disables_replicas(fault, scenario);
}

bool is_loss_or_throttle(const Fault& fault, const Scenario& scenario) {
  return is_replica_loss(fault, scenario) || is_throttle(fault, scenario);
}

bool is_partition(const Fault& fault, const Scenario& /*scenario*/) {
  return fault.action == FaultAction::kPartition || fault.action == FaultAction::kPartitionPeers;
}

bool ends_process(const Fault& fault, const Scenario& /*scenario*/) {
  return is_kill(fault.action);
}

// Such a node cannot take a new replica. One with a slow network still can.
bool prevents_placement(const Fault& fault, const Scenario& scenario) {
  return (disables_replicas(fault, scenario) && fault.action != FaultAction::kSlowNetwork) ||
         fault.action == FaultAction::kDrain || fault.action == FaultAction::kDiskFull;
}

bool is_severe_cpu_overload(const Fault& fault, const Scenario& scenario) {
  return fault.action == FaultAction::kCpuOverload && disables_replicas(fault, scenario);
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

bool has_all_hit_at_once(const RunState& state, Members replicas, const TimeInterval& interval,
                         FaultFilter filter) {
  return replicas.empty() ||
         std::ranges::any_of(list_hits(state, replicas.front(), filter),
                             [&](const TimeInterval& hit) {
                               return hit.overlaps(interval) &&
                                      has_all_hit_at_once(state, replicas.subspan(1),
                                                          hit.intersect(interval), filter);
                             });
}

// True if more of `replicas` had a hit at once than the match tolerates.
bool exceeds_tolerance(const RunState& state, Members replicas, const TimeInterval& interval,
                       FaultFilter filter) {
  if (state.scenario.match.failure_tolerance > 1 && replicas.size() > 2) {
    return has_all_hit_at_once(state, replicas, interval, filter);
  }
  const ClusterSection& cluster = state.scenario.cluster;
  std::vector<std::pair<int, TimeInterval>> earlier_hits;  // With the index of their machine.
  for (const PlacedReplica& replica : replicas) {
    const int machine_index = cluster.get_machine_index(replica.node_index);
    for (const TimeInterval& hit : list_hits(state, replica, filter)) {
      const TimeInterval part = hit.intersect(interval);
      const auto is_second_hit = [&](const std::pair<int, TimeInterval>& earlier) {
        return earlier.first != machine_index && part.overlaps(earlier.second);
      };
      if (replicas.size() == 1 ? !part.is_empty()
                               : std::ranges::any_of(earlier_hits, is_second_hit)) {
        return true;
      }
      earlier_hits.emplace_back(machine_index, hit);
    }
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

bool exceeds_tolerance(const RunState& state, const TrackedMatch& match,
                       const TimeInterval& interval, FaultFilter filter) {
  return holds_in_any_configuration_or_proposal(
      match, interval, [&](Members replicas, const TimeInterval& part) {
        return exceeds_tolerance(state, replicas, part, filter);
      });
}

// True if the voters without a hit were no quorum at some time in `interval`. All replicas
// together are a quorum, however many witnesses are lost.
bool has_lost_quorum(const RunState& state, const ObservedVoters& observed,
                     const TimeInterval& interval, FaultFilter filter) {
  const Members voters = observed.voters;
  const Members replicas = voters.first(voters.size() - observed.witness_count);
  std::map<int, std::vector<TimeInterval>> hits_by_machine;
  for (const PlacedReplica& voter : voters) {
    std::ranges::copy(
        list_hits(state, voter, filter),
        std::back_inserter(
            hits_by_machine[state.scenario.cluster.get_machine_index(voter.node_index)]));
  }
  auto hits = std::views::values(hits_by_machine);
  // The number of lost voters is greatest at the start of some hit.
  return std::ranges::any_of(hits | std::views::join, [&](const TimeInterval& hit) {
    const TimeInterval instant = TimeInterval::of_instant(hit.intersect(interval).start);
    const auto lost_count = std::ranges::count_if(
        hits, [&](const auto& voter_hits) { return instant.overlaps_any(voter_hits); });
    return hit.overlaps(interval) && lost_count >= 2 && 2 * lost_count >= std::ssize(voters) &&
           std::ranges::any_of(replicas, [&](const PlacedReplica& replica) {
             return instant.overlaps_any(list_hits(state, replica, filter));
           });
  });
}

// One of two voters decides alone once the other's node has restarted, but not before.
bool was_one_of_two_down(const RunState& state, std::span<const PlacedReplica> voters,
                         const TimeInterval& interval, FaultFilter filter) {
  return voters.size() == 2 && std::ranges::any_of(voters, [&](const PlacedReplica& voter) {
           return std::ranges::any_of(state.faults.get_faults(voter.node_index),
                                      [&](const AppliedFault& applied) {
                                        return filter(applied.fault, state.scenario) &&
                                               applied.interval.overlaps(interval);
                                      });
         });
}

// Calls `predicate(observed, part)` for each observed set of voters.
bool holds_for_any_voters(const RunState& state, const TrackedMatch& match,
                          const TimeInterval& interval, const auto& predicate) {
  TimePoint end_time = kNever;
  for (const ObservedVoters& observed : std::views::reverse(state.get_voter_history(match))) {
    if (predicate(observed, interval.intersect({observed.time, end_time}))) {
      return true;
    }
    end_time = observed.time;
  }
  return false;
}

bool had_no_quorum(const RunState& state, const TrackedMatch& match, const TimeInterval& interval,
                   FaultFilter filter = is_replica_loss) {
  return holds_for_any_voters(state, match, interval,
                              [&](const ObservedVoters& observed, const TimeInterval& part) {
                                return has_lost_quorum(state, observed, part, filter) ||
                                       was_one_of_two_down(state, observed.voters, part, filter);
                              });
}

// Voters do not survive their processes, so after the kill of a majority only outcome recovery is
// left. A partitioned majority still reaches itself, so for it the other replicas have failed.
bool was_majority_killed_or_partitioned(const RunState& state, const TrackedMatch& match,
                                        const TimeInterval& interval) {
  return holds_for_any_voters(state, match, interval,
                              [&](const ObservedVoters& observed, const TimeInterval& part) {
                                return has_lost_quorum(state, observed, part, ends_process) ||
                                       has_lost_quorum(state, observed, part, is_partition);
                              });
}

// Witnesses propose nothing, so they cannot abort such a match.
bool has_lost_all_replicas(const RunState& state, const TrackedMatch& match,
                           const TimeInterval& interval) {
  return holds_in_any_configuration(
      match, interval, [&](Members replicas, const TimeInterval& part) {
        return std::ranges::all_of(replicas, [&](const PlacedReplica& replica) {
          return part.overlaps_any(list_hits(state, replica, is_replica_loss));
        });
      });
}

TimeInterval extend_start(const TimeInterval& interval, Duration duration) {
  return {interval.start - duration, interval.end};
}

int count_usable_machines(const RunState& state, const TimeInterval& interval) {
  return state.faults.count_healthy_machines(
      interval, [&](const Fault& fault) { return prevents_placement(fault, state.scenario); });
}

bool was_store_unreachable(const RunState& state, const TimeInterval& interval) {
  return state.faults.had_store_fault(interval) ||
         state.faults.count_healthy_machines(interval, [&](const Fault& fault) {
           return fault.action == FaultAction::kIsolateFromStore ||
                  prevents_placement(fault, state.scenario);
         }) == 0;
}

// A creation needs a machine for each replica, and the store if its id is chosen. A join needs
// neither, but a creation that was delayed until the end of the run leaves no time for the joins.
bool was_creation_impossible(const RunState& state, const TrackedMatch& match,
                             const TimeInterval& interval) {
  const TimeInterval extended = extend_start(interval, kRecoveryTime);
  const bool is_being_created =
      match.player_count == 0 ||
      (match.start_time > state.measured_interval.end && extended.contains(match.start_time));
  return !state.options.is_cluster_external && is_being_created &&
         ((!state.scenario.match.generated_ids && was_store_unreachable(state, extended)) ||
          count_usable_machines(state, extended) <= state.scenario.cluster.standby_count);
}

// A match stalls while a required standby is replaced.
bool had_fault_of_required_standby(const RunState& state, const TrackedMatch& match,
                                   const TimeInterval& interval,
                                   FaultFilter filter = disables_replicas) {
  const auto is_hit = [&](Members replicas, const TimeInterval& part) {
    return std::ranges::any_of(get_required_standbys(state.scenario, replicas),
                               [&](const PlacedReplica& standby) {
                                 return part.overlaps_any(list_hits(state, standby, filter));
                               });
  };
  return holds_in_any_configuration_or_proposal(match, interval, is_hit);
}

// That replacement has as much time as a failover, from the start of the fault.
bool was_replacing_required_standby(const RunState& state, const TrackedMatch& match,
                                    const TimeInterval& interval) {
  const auto is_hit = [&](Members replicas, const TimeInterval& part) {
    return std::ranges::any_of(
        get_required_standbys(state.scenario, replicas), [&](const PlacedReplica& standby) {
          return std::ranges::any_of(
              list_hits(state, standby, disables_replicas), [&](const TimeInterval& hit) {
                const TimePoint start = std::max(hit.start, standby.first_seen_time);
                return part.overlaps(hit.intersect({hit.start, start + kPrimaryFaultTimeout}));
              });
        });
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

// A takeover that finds no quorum leaves its standby sealed after the primary's fault has ended.
bool had_primary_fault_without_quorum(const RunState& state, const TrackedMatch& match,
                                      TimePoint end_time) {
  const auto is_hit = [&](Members replicas, const TimeInterval& part) {
    return !replicas.empty() &&
           std::ranges::any_of(
               list_hits(state, replicas.front(), is_any_fault), [&](const TimeInterval& hit) {
                 return hit.overlaps(part) &&
                        had_no_quorum(state, match,
                                      hit.intersect(part).extend_end(kPrimaryFaultTimeout));
               });
  };
  return holds_in_any_configuration(match, {{}, end_time}, is_hit);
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

// Why a promise was missed. The default value means that nothing explains it.
struct Explanation {
  bool is_beyond_failure_model = false;
  std::string_view known_issue{};  // See mark_known_issue.

  [[nodiscard]] bool is_empty() const { return !is_beyond_failure_model && known_issue.empty(); }
};

// Explains the match's abort, if it had one, by the faults before `time`.
Explanation explain_abort(const RunState& state, const TrackedMatch& match, TimePoint time) {
  if (match.state != TrackedMatch::State::kAborted || time <= match.end_time - kMaxAbortDelay) {
    return {};
  }
  const TimeInterval interval{match.end_time - kMaxAbortDelay, time};
  if (state.options.allows_aborts || has_lost_too_many_replicas(state, match, interval) ||
      was_majority_killed_or_partitioned(state, match, interval)) {
    return {.is_beyond_failure_model = true};
  }
  return {.known_issue = was_primary_lost_during_divergence(state, match, interval)
                             ? "PlayResumesIfThePrimaryFailsRightAfterADivergence"
                             : ""};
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
      // A new standby starts to load at its seed, which may be long before it is listed.
      const auto seeded = match.seeded_replicas.find(id);
      return member != replicas.end() || seeded == match.seeded_replicas.end() ||
             seeded->second.first_seen_time >= interval.start;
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
  return explain_abort(state, match, interval.end).is_beyond_failure_model ||
         (needs_new_member &&
          (exceeds_tolerance(state, match, extended, disables_replicas) ||
           count_usable_machines(state, extended) < std::min(machine_count, 2))) ||
         (had_no_quorum(state, match, extended) &&
          (had_primary_fault(state, match, extended) ||
           had_primary_fault_without_quorum(state, match, interval.end) ||
           had_fault_of_required_standby(state, match, extended)));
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
      return was_creation_impossible(state, match, interval) ||
             was_match_disabled(state, match, interval);
    case Incident::Kind::kDisconnect:
      return explain_abort(state, match, interval.end).is_beyond_failure_model ||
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
    case Incident::Kind::kUnresolved:
      return state.options.allows_aborts ||
             had_no_quorum(state, match, extend_start(interval, kRecoveryTime)) ||
             has_lost_all_replicas(state, match, extend_start(interval, kRecoveryTime));
  }
  return false;
}

// Returns the known issue that explains an unexpected incident, or an empty string.
std::string_view find_known_issue(const RunState& state, const Incident& incident) {
  using enum Incident::Kind;
  const TrackedMatch& match = *incident.match;
  const TimeInterval& interval = incident.interval;
  if (incident.kind == kOverloadRefusal || incident.kind == kStandbyDiverged) {
    return {};
  }
  if (const Explanation abort = explain_abort(state, match, interval.end); !abort.is_empty()) {
    return abort.known_issue;
  }
  if (incident.kind == kDisconnect) {
    return were_known_members_down(state, match, interval.start)
               ? "ClientFindsItsMatchAfterEveryMachineThatItKnowsHasFailed"
               : "";
  }
  // A client has a second deadline, which is later by the load time.
  if (incident.kind != kNotDrained && interval.get_duration() <= kPrimaryFaultTimeout &&
      was_waiting_for_game_load(state, match, interval)) {
    return "PlayResumesIfThePrimaryFailsWhileItsNewStandbyLoads";
  }
  const TimeInterval extended = extend_start(interval, kPrimaryFaultTimeout);
  if (incident.kind == kRateMissed && state.matches.size() > 1 &&
      had_primary_fault(state, match, interval, is_severe_cpu_overload)) {
    return "OnlyMatchOfASlowWorkerMovesToAWorkerWithPlayers";
  }
  if ((incident.kind != kResumeMissed && incident.kind != kRateMissed) ||
      !had_no_quorum(state, match, extended, is_loss_or_throttle)) {
    return {};
  }
  if (had_primary_fault(state, match, extended, is_throttle)) {
    return "PlayResumesIfAPrimaryIsThrottledAndTwoMachinesAreLeft";
  }
  return incident.kind == kRateMissed &&
                 had_fault_of_required_standby(state, match, interval, is_throttle)
             ? "PlayContinuesIfNoMachineCanReplaceTheStandby"
             : "";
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
       "voters"});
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

bool has_lost_too_many_replicas(const RunState& state, const TrackedMatch& match,
                                const TimeInterval& interval) {
  return exceeds_tolerance(state, match, interval, is_replica_loss);
}

std::vector<std::string> list_run_failures(const RunState& state) {
  std::vector<std::string> failures;
  for (const TrackedMatch& match : state.matches) {
    const Explanation abort =
        explain_abort(state, match, TimeInterval{{}, match.end_time}.extend_end(1ns).end);
    if (match.state == TrackedMatch::State::kAborted && !abort.is_beyond_failure_model) {
      failures.push_back(mark_known_issue(
          abort.known_issue, fmt::format("{} aborted {:.3f} s after the start, though it lost no "
                                         "more replicas than it tolerates: {}",
                                         match.id, to_seconds(match.end_time - state.start_time),
                                         match.abort_reason)));
    }
    if (!state.options.is_cluster_external && had_members_on_one_machine(state, match)) {
      failures.push_back(fmt::format("{} had two replicas on one machine", match.id));
    }
  }
  std::map<std::pair<Incident::Kind, std::string_view>, std::vector<const Incident*>> groups;
  for (const Incident& incident : state.incidents) {
    if (!is_expected_incident(state, incident)) {
      groups[{incident.kind, find_known_issue(state, incident)}].push_back(&incident);
    }
  }
  for (const auto& [key, incidents] : groups) {
    const Incident& first = *incidents.front();
    failures.push_back(mark_known_issue(
        key.second,
        fmt::format("{} {}; the first, {:.3f} s after the start: {} {}", incidents.size(),
                    describe_check(key.first), to_seconds(first.interval.start - state.start_time),
                    first.match->id, first.description)));
  }
  if (failures.empty() && has_measured_no_match(state)) {
    failures.push_back(
        fmt::format("no match was created in the {:.3f} s of warmup_s and duration_s",
                    to_seconds(state.measured_interval.end - state.start_time)));
  }
  return failures;
}

}  // namespace tickwire

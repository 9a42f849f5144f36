#include "scenario/check/fault_facts.h"

#include <ranges>

namespace tickwire::fault_facts {
namespace {

using Members = std::span<const PlacedReplica>;  // From the primary on.

// Voters abort a match after 10 s of silence, which can begin shortly before the partition.
bool is_long_partition(const Fault& fault, const Scenario& /*scenario*/) {
  return (fault.action == FaultAction::kPartition ||
          fault.action == FaultAction::kPartitionPeers) &&
         (fault.duration_s == 0 || fault.duration_s >= 9);
}

bool ends_process(const Fault& fault, const Scenario& /*scenario*/) {
  return is_kill(fault.action);
}

// Such a node cannot take a new replica. One with a slow network still can.
bool prevents_placement(const Fault& fault, const Scenario& scenario) {
  return (disables_replicas(fault, scenario) && fault.action != FaultAction::kSlowNetwork) ||
         fault.action == FaultAction::kDrain || fault.action == FaultAction::kDiskFull;
}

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
bool are_hits_beyond_tolerance(const RunState& state, Members replicas,
                               const TimeInterval& interval, FaultFilter filter) {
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

bool was_store_unreachable(const RunState& state, const TimeInterval& interval) {
  return state.faults.had_store_fault(interval) ||
         state.faults.count_healthy_machines(interval, [&](const Fault& fault) {
           return fault.action == FaultAction::kIsolateFromStore ||
                  prevents_placement(fault, state.scenario);
         }) == 0;
}

}  // namespace

bool is_any_fault(const Fault& /*fault*/, const Scenario& /*scenario*/) { return true; }

bool is_replica_loss(const Fault& fault, const Scenario& /*scenario*/) {
  return takes_replicas(fault.action);
}

bool exceeds_tolerance(const RunState& state, const TrackedMatch& match,
                       const TimeInterval& interval, FaultFilter filter) {
  return holds_in_any_configuration_or_proposal(
      match, interval, [&](Members replicas, const TimeInterval& part) {
        return are_hits_beyond_tolerance(state, replicas, part, filter);
      });
}

bool had_no_quorum(const RunState& state, const TrackedMatch& match, const TimeInterval& interval,
                   FaultFilter filter) {
  return holds_for_any_voters(state, match, interval,
                              [&](const ObservedVoters& observed, const TimeInterval& part) {
                                return has_lost_quorum(state, observed, part, filter) ||
                                       was_one_of_two_down(state, observed.voters, part, filter);
                              });
}

bool was_majority_killed_or_partitioned(const RunState& state, const TrackedMatch& match,
                                        const TimeInterval& interval) {
  return holds_for_any_voters(state, match, interval,
                              [&](const ObservedVoters& observed, const TimeInterval& part) {
                                return has_lost_quorum(state, observed, part, ends_process) ||
                                       has_lost_quorum(state, observed, part, is_long_partition);
                              });
}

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

bool was_creation_impossible(const RunState& state, const TrackedMatch& match,
                             const TimeInterval& interval) {
  const TimeInterval extended = extend_start(interval, kRecoveryTime);
  // The answer to the creation can follow the match's start.
  const TimePoint creation_time =
      match.configurations.empty() ? match.start_time
                                   : std::max(match.start_time, match.configurations.front().time);
  const bool is_being_created =
      match.player_count == 0 ||
      (creation_time > state.measured_interval.end && extended.contains(creation_time));
  return !state.options.is_cluster_external && is_being_created &&
         ((!state.scenario.match.generated_ids && was_store_unreachable(state, extended)) ||
          count_usable_machines(state, extended) <= state.scenario.cluster.standby_count);
}

bool had_fault_of_required_standby(const RunState& state, const TrackedMatch& match,
                                   const TimeInterval& interval, FaultFilter filter) {
  const auto is_hit = [&](Members replicas, const TimeInterval& part) {
    return std::ranges::any_of(get_required_standbys(state.scenario, replicas),
                               [&](const PlacedReplica& standby) {
                                 return part.overlaps_any(list_hits(state, standby, filter));
                               });
  };
  return holds_in_any_configuration_or_proposal(match, interval, is_hit);
}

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

bool had_primary_fault(const RunState& state, const TrackedMatch& match,
                       const TimeInterval& interval, FaultFilter filter) {
  const auto is_hit = [&](Members replicas, const TimeInterval& part) {
    return !replicas.empty() && part.overlaps_any(list_hits(state, replicas.front(), filter));
  };
  return holds_in_any_configuration(match, interval, is_hit);
}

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

bool has_lost_too_many_replicas(const RunState& state, const TrackedMatch& match,
                                const TimeInterval& interval) {
  return exceeds_tolerance(state, match, interval, is_replica_loss);
}

}  // namespace tickwire::fault_facts

#include "scenario/check/fault_facts.h"

#include <ranges>

namespace tickwire::fault_facts {
namespace {

// A shorter level load fits in kPrimaryFaultTimeout along with the rest of a failover.
constexpr Duration kMinExemptLoadTime = 500ms;
constexpr Duration kGameTickTimeout = 1s;

using Members = std::span<const PlacedReplica>;  // From the primary on.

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

// A replica may load the game when it becomes a standby, after its initial checkpoint or after a
// handover.
bool has_become_standby(const TrackedMatch& match, ReplicaId id, const TimeInterval& interval) {
  for (const ObservedConfiguration& configuration : std::views::reverse(match.configurations)) {
    if (configuration.time >= interval.end) {
      continue;
    }
    const Members replicas = configuration.replicas;
    const auto member = std::ranges::find(replicas, id, &PlacedReplica::id);
    if (member == replicas.end() || member == replicas.begin()) {
      // A new standby starts to load at its initial checkpoint, which may be long before it is
      // listed.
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

}  // namespace

bool is_any_fault(const Fault& /*fault*/, const Scenario& /*scenario*/) { return true; }

bool is_replica_loss(const Fault& fault, const Scenario& /*scenario*/) {
  return takes_replicas(fault.action);
}

bool is_throttle(const Fault& fault, const Scenario& scenario) {
  return fault.action == FaultAction::kSlowNetwork && disables_replicas(fault, scenario);
}

bool is_loss_or_throttle(const Fault& fault, const Scenario& scenario) {
  return is_replica_loss(fault, scenario) || is_throttle(fault, scenario);
}

bool is_severe_cpu_overload(const Fault& fault, const Scenario& scenario) {
  return fault.action == FaultAction::kCpuOverload && disables_replicas(fault, scenario);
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
                                       has_lost_quorum(state, observed, part, is_partition);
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

bool was_primary_lost_during_divergence(const RunState& state, const TrackedMatch& match,
                                        const TimeInterval& interval) {
  return std::ranges::any_of(state.incidents, [&](const Incident& incident) {
    const TimePoint time = incident.interval.start;
    const TimeInterval recovery{time - kObservationDelay, time + kObservationDelay};
    return incident.kind == Incident::Kind::kStandbyDiverged && incident.match == &match &&
           had_primary_fault(state, match, recovery.intersect(interval), is_replica_loss);
  });
}

bool was_waiting_for_game_load(const RunState& state, const TrackedMatch& match,
                               const TimeInterval& interval) {
  const Duration load_time = from_milliseconds(state.scenario.match.extra_load_cost_ms);
  const auto has_no_loaded_replica = [&](Members replicas, const TimeInterval& part) {
    const auto is_disabled = [&](const PlacedReplica& replica) {
      return part.overlaps_any(list_hits(state, replica, disables_replicas));
    };
    // A hang is reported as a crash only after the tick timeout.
    const bool has_lost_game = std::ranges::any_of(match.game_crash_times, [&](TimePoint time) {
      return part.overlaps({time - kGameTickTimeout, time + load_time});
    });
    // A divergence changes the match to state frames, for which every standby loads the game again.
    const bool has_diverged = std::ranges::any_of(state.incidents, [&](const Incident& incident) {
      return incident.kind == Incident::Kind::kStandbyDiverged && incident.match == &match &&
             TimeInterval{interval.start - load_time, part.end}.contains(incident.interval.start);
    });
    return !replicas.empty() && (is_disabled(replicas.front()) || has_lost_game) &&
           std::ranges::all_of(replicas.subspan(1), [&](const PlacedReplica& standby) {
             return is_disabled(standby) || has_diverged ||
                    has_become_standby(match, standby.id, {interval.start - load_time, part.end});
           });
  };
  return load_time >= kMinExemptLoadTime &&
         holds_in_any_configuration_or_proposal(match, extend_start(interval, kPrimaryFaultTimeout),
                                                has_no_loaded_replica);
}

bool was_waiting_for_throttled_machine(const RunState& state, const TrackedMatch& match,
                                       const TimeInterval& interval) {
  const auto is_unfit = [&](const Fault& fault) {
    return prevents_placement(fault, state.scenario) || is_throttle(fault, state.scenario);
  };
  return state.faults.count_healthy_machines(interval, is_unfit) < 2 &&
         count_usable_machines(state, interval) >= 2 &&
         !had_primary_fault(state, match, interval, is_throttle) &&
         (had_primary_fault(state, match, interval, is_replica_loss) ||
          had_fault_of_required_standby(state, match, interval, is_replica_loss));
}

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

bool has_lost_too_many_replicas(const RunState& state, const TrackedMatch& match,
                                const TimeInterval& interval) {
  return exceeds_tolerance(state, match, interval, is_replica_loss);
}

}  // namespace tickwire::fault_facts

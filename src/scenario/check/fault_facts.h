// What the faults of a run did to a match's replicas and voters. run_checks.h judges by these
// facts.
#pragma once

#include "scenario/runner/run_state.h"

namespace tickwire::fault_facts {

// The director learns of a new configuration, and a cluster of the end of a fault, within this.
inline constexpr Duration kObservationDelay = 500ms;
inline constexpr Duration kSessionTimeout = 10s;
// A machine or store that has come back may need this long until it serves again.
inline constexpr Duration kRecoveryTime = 3s;

using FaultFilter = bool (*)(const Fault&, const Scenario&);

[[nodiscard]] bool is_any_fault(const Fault& fault, const Scenario& scenario);

[[nodiscard]] bool is_replica_loss(const Fault& fault, const Scenario& scenario);

[[nodiscard]] bool exceeds_tolerance(const RunState& state, const TrackedMatch& match,
                                     const TimeInterval& interval, FaultFilter filter);

[[nodiscard]] bool had_no_quorum(const RunState& state, const TrackedMatch& match,
                                 const TimeInterval& interval,
                                 FaultFilter filter = is_replica_loss);

// Voters do not survive their processes, so after the kill of a majority only outcome recovery is
// left. A partitioned majority still reaches itself, so for it the other replicas have failed.
[[nodiscard]] bool was_majority_killed_or_partitioned(const RunState& state,
                                                      const TrackedMatch& match,
                                                      const TimeInterval& interval);

// Witnesses propose nothing, so they cannot abort such a match.
[[nodiscard]] bool has_lost_all_replicas(const RunState& state, const TrackedMatch& match,
                                         const TimeInterval& interval);

[[nodiscard]] TimeInterval extend_start(const TimeInterval& interval, Duration duration);

[[nodiscard]] int count_usable_machines(const RunState& state, const TimeInterval& interval);

// A creation needs a machine for each replica, and the store if its id is chosen. A join needs
// neither, but a creation that was delayed until the end of the run leaves no time for the joins.
[[nodiscard]] bool was_creation_impossible(const RunState& state, const TrackedMatch& match,
                                           const TimeInterval& interval);

// A match stalls while a required standby is replaced.
[[nodiscard]] bool had_fault_of_required_standby(const RunState& state, const TrackedMatch& match,
                                                 const TimeInterval& interval,
                                                 FaultFilter filter = disables_replicas);

// That replacement has as much time as a failover, from the start of the fault.
[[nodiscard]] bool was_replacing_required_standby(const RunState& state, const TrackedMatch& match,
                                                  const TimeInterval& interval);

// Any fault of a primary can start a takeover or a handover.
[[nodiscard]] bool had_primary_fault(const RunState& state, const TrackedMatch& match,
                                     const TimeInterval& interval,
                                     FaultFilter filter = is_any_fault);

// A takeover that finds no quorum leaves its standby sealed after the primary's fault has ended.
[[nodiscard]] bool had_primary_fault_without_quorum(const RunState& state,
                                                    const TrackedMatch& match, TimePoint end_time);

// True if faults took more replicas of `match` at once during `interval` than it tolerates.
[[nodiscard]] bool has_lost_too_many_replicas(const RunState& state, const TrackedMatch& match,
                                              const TimeInterval& interval);

}  // namespace tickwire::fault_facts

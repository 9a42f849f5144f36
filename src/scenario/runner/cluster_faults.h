// Applies and undoes the faults of nodes and store members, and remembers them for the checks.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "node/services/scheduler.h"
#include "scenario/runner/scenario_host.h"
#include "tickwire/random.h"

namespace tickwire {

struct AppliedFault {
  Fault fault;
  TimeInterval interval;
};

// True if the node's process ends at once.
[[nodiscard]] constexpr bool is_kill(FaultAction action) {
  return action <= FaultAction::kPowerLoss;
}
// True if the node's replicas cannot take part in replication.
[[nodiscard]] constexpr bool takes_replicas(FaultAction action) {
  return action <= FaultAction::kIsolateInbound;
}

// True if the node's replicas cannot serve, take over or acknowledge in time.
[[nodiscard]] bool disables_replicas(const Fault& fault, const Scenario& scenario);

// Faults may overlap: a node gets their combined effect, and restarts when the last has ended.
class ClusterFaults {
 public:
  // `host` and `timers` must outlive this object.
  ClusterFaults(const ClusterSection& cluster, ScenarioHost& host, Scheduler& timers,
                std::uint64_t seed);

  // Returns false if the fault has no effect, because the node's process has ended already.
  bool start_node_fault(int node_index, const Fault& fault, TimePoint end_time);
  // Requires an action that applies to the store.
  void start_store_fault(int member_index, const Fault& fault, TimePoint end_time);
  void record_full_store(const TimeInterval& interval) {
    full_store_intervals_.push_back(interval);
  }
  // Counts as a kill. Returns false if a fault explains the exit.
  bool handle_node_exit(int node_index);
  void handle_node_restart(int node_index);

  [[nodiscard]] std::span<const AppliedFault> get_faults(int node_index) const;
  // True unless the node is draining or a fault takes its replicas.
  [[nodiscard]] bool is_serving(int node_index) const;
  [[nodiscard]] bool had_store_fault(const TimeInterval& interval) const;
  // Returns the number of machines that had neither a drain nor a fault with `is_relevant` during
  // `interval`.
  [[nodiscard]] int count_healthy_machines(
      const TimeInterval& interval, const std::function<bool(const Fault&)>& is_relevant) const;

 private:
  struct Node {
    std::vector<AppliedFault> faults;
    // Each lasts until the restart, which may be later than scheduled: a node does not exit while
    // it holds replicas that no other machine can take, or results that the store lacks.
    std::vector<TimeInterval> drains;
    NodeConditions conditions;
    int stall_count = 0;                     // The `cpu_steal` faults that stop it now.
    std::optional<FaultAction> stop_action;  // Set from the stop until the restart.
  };
  struct StoreMember {
    std::vector<AppliedFault> faults;
    StoreMemberState state = StoreMemberState::kRunning;
  };

  void add_node_fault(int node_index, const Fault& fault, TimePoint end_time);
  // Alternates the running periods and the stalls of a `cpu_steal` until `end_time`.
  void schedule_stall(int node_index, const Fault& fault, TimePoint end_time);
  void update_node(int node_index);
  void update_store_member(int member_index);

  ClusterSection cluster_;
  ScenarioHost& host_;
  Scheduler& timers_;
  Random random_;
  std::vector<Node> nodes_;
  std::vector<StoreMember> store_members_;
  std::vector<TimeInterval> full_store_intervals_;
};

}  // namespace tickwire

#include "scenario/runner/cluster_faults.h"

#include <cmath>
#include <set>

namespace tickwire {
namespace {

bool stops_node(FaultAction action) { return is_kill(action) || action == FaultAction::kDrain; }

void add_effect(const Fault& fault, NodeConditions& conditions) {
  using enum FaultAction;
  const auto is_any_of = [&](auto... actions) { return ((fault.action == actions) || ...); };
  conditions.is_paused |= is_any_of(kPause);
  conditions.blocks_cluster_input |= is_any_of(kIsolate, kIsolateFromCluster, kIsolateInbound);
  conditions.blocks_cluster_output |= is_any_of(kIsolate, kIsolateFromCluster, kIsolateOutbound);
  conditions.blocks_client_input |= is_any_of(kIsolate, kIsolateFromClients, kIsolateInbound);
  conditions.blocks_client_output |= is_any_of(kIsolate, kIsolateFromClients, kIsolateOutbound);
  conditions.is_partitioned |= is_any_of(kPartition);
  conditions.is_partitioned_from_peers |= is_any_of(kPartitionPeers);
  conditions.blocks_store |= is_any_of(kIsolateFromStore);
  conditions.is_disk_full |= is_any_of(kDiskFull);
  if (fault.action == kSlowDisk) {
    conditions.fsync_delay = std::max(conditions.fsync_delay, from_milliseconds(fault.delay_ms));
  } else if (fault.action == kCpuOverload) {
    conditions.extra_tick_cost += from_milliseconds(fault.delay_ms);
  } else if (fault.action == kSlowNetwork) {
    conditions.peer_delay += from_milliseconds(fault.delay_ms);
    conditions.egress_kbit_s = std::max(conditions.egress_kbit_s, fault.egress_kbit_s);
  } else if (fault.action == kClockJump) {
    conditions.wall_clock_offset += from_milliseconds(fault.offset_ms);
  }
}

bool has_fault_during(std::span<const AppliedFault> faults, const TimeInterval& interval) {
  return std::ranges::any_of(
      faults, [&](const AppliedFault& applied) { return applied.interval.overlaps(interval); });
}

}  // namespace

bool disables_replicas(const Fault& fault, const Scenario& scenario) {
  constexpr double kMinOverload = 0.6;  // The share of a worker's time that the fault can take.
  switch (fault.action) {
    case FaultAction::kCpuOverload:
      return fault.delay_ms / 1000 * scenario.match.tick_rate * scenario.match.count >=
             kMinOverload;
    case FaultAction::kSlowNetwork:
      return fault.delay_ms >= scenario.simulation.failure_timeout_ms || fault.egress_kbit_s > 0;
    default:
      return takes_replicas(fault.action) || fault.action == FaultAction::kIsolateFromClients;
  }
}

ClusterFaults::ClusterFaults(const ClusterSection& cluster, ScenarioHost& host, Scheduler& timers,
                             std::uint64_t seed)
    : cluster_(cluster),
      host_(host),
      timers_(timers),
      random_(seed),
      nodes_(cluster.get_total_node_count()),
      store_members_(cluster.store_member_count) {}

bool ClusterFaults::start_node_fault(int node_index, const Fault& fault, TimePoint end_time) {
  Node& node = nodes_.at(node_index);
  const bool needs_process = stops_node(fault.action) || fault.action == FaultAction::kPause;
  if (needs_process && node.stop_action &&
      (is_kill(*node.stop_action) || *node.stop_action == fault.action)) {
    return false;
  }
  if (stops_node(fault.action)) {
    host_.stop_node(node_index, fault.action);
  }
  if (fault.action == FaultAction::kDrain) {
    node.drains.push_back({timers_.get_now(), kNever});
  }
  if (fault.action == FaultAction::kCpuSteal) {
    schedule_stall(node_index, fault, end_time);
  }
  add_node_fault(node_index, fault, end_time);
  return true;
}

void ClusterFaults::schedule_stall(int node_index, const Fault& fault, TimePoint end_time) {
  const auto draw_duration = [&](double mean_ms) {
    return from_milliseconds(-mean_ms * std::log1p(-random_.draw_real()));
  };
  const TimePoint start_time =
      timers_.get_now() + draw_duration(fault.delay_ms * (1 - fault.share) / fault.share);
  if (start_time >= end_time) {
    return;
  }
  timers_.run_at(start_time, [this, node_index] {
    ++nodes_[node_index].stall_count;
    update_node(node_index);
  });
  timers_.run_at(std::min(start_time + draw_duration(fault.delay_ms), end_time),
                 [this, node_index, fault, end_time] {
                   --nodes_[node_index].stall_count;
                   update_node(node_index);
                   schedule_stall(node_index, fault, end_time);
                 });
}

void ClusterFaults::start_store_fault(int member_index, const Fault& fault, TimePoint end_time) {
  store_members_.at(member_index).faults.push_back({fault, {timers_.get_now(), end_time}});
  update_store_member(member_index);
  timers_.run_at(end_time, [this, member_index] { update_store_member(member_index); });
}

bool ClusterFaults::handle_node_exit(int node_index) {
  Node& node = nodes_.at(node_index);
  if (node.stop_action && is_kill(*node.stop_action)) {
    return false;
  }
  if (!node.drains.empty() && node.drains.back().end == kNever) {
    // It has lost its replicas, and restarts as the drain was scheduled to.
    node.faults.push_back(
        {{.action = FaultAction::kKill}, TimeInterval::of_instant(timers_.get_now())});
    return false;
  }
  add_node_fault(node_index, {.action = FaultAction::kKill}, kNever);
  return true;
}

void ClusterFaults::handle_node_restart(int node_index) {
  for (TimeInterval& drain : nodes_.at(node_index).drains) {
    drain.end = std::min(drain.end, timers_.get_now());
  }
}

std::span<const AppliedFault> ClusterFaults::get_faults(int node_index) const {
  return nodes_.at(node_index).faults;
}

bool ClusterFaults::is_serving(int node_index) const {
  return std::ranges::none_of(get_faults(node_index), [&](const AppliedFault& applied) {
    return (takes_replicas(applied.fault.action) || applied.fault.action == FaultAction::kDrain) &&
           applied.interval.contains(timers_.get_now());
  });
}

bool ClusterFaults::had_store_fault(const TimeInterval& interval) const {
  return interval.overlaps_any(full_store_intervals_) ||
         std::ranges::any_of(store_members_, [&](const StoreMember& member) {
           return has_fault_during(member.faults, interval);
         });
}

int ClusterFaults::count_healthy_machines(
    const TimeInterval& interval, const std::function<bool(const Fault&)>& is_relevant) const {
  const auto is_unhealthy = [&](const AppliedFault& applied) {
    return is_relevant(applied.fault) && applied.interval.overlaps(interval);
  };
  std::set<int> faulty_machines;
  for (int node_index = 0; node_index < cluster_.node_count; ++node_index) {
    if (std::ranges::any_of(get_faults(node_index), is_unhealthy) ||
        interval.overlaps_any(nodes_[node_index].drains)) {
      faulty_machines.insert(cluster_.get_machine_index(node_index));
    }
  }
  return cluster_.get_machine_count() - static_cast<int>(faulty_machines.size());
}

void ClusterFaults::add_node_fault(int node_index, const Fault& fault, TimePoint end_time) {
  Node& node = nodes_[node_index];
  const TimePoint now = timers_.get_now();
  if (stops_node(fault.action)) {
    node.stop_action = fault.action;
  }
  for (AppliedFault& earlier : node.faults) {
    if (is_kill(fault.action) && earlier.fault.action == FaultAction::kPause) {
      earlier.interval.end = std::min(earlier.interval.end, now);
    } else if (is_kill(fault.action) && earlier.fault.action == FaultAction::kDrain) {
      end_time = std::max(end_time, earlier.interval.end);  // The node restarts only then.
    }
  }
  node.faults.push_back({fault, {now, end_time}});
  update_node(node_index);
  timers_.run_at(end_time, [this, node_index] { update_node(node_index); });
}

void ClusterFaults::update_node(int node_index) {
  Node& node = nodes_[node_index];
  NodeConditions conditions{.is_paused = node.stall_count > 0};
  bool is_stopped = false;
  for (const AppliedFault& applied : node.faults) {
    if (applied.interval.contains(timers_.get_now())) {
      add_effect(applied.fault, conditions);
      is_stopped |= stops_node(applied.fault.action);
    }
  }
  if (std::exchange(node.conditions, conditions) != conditions) {
    host_.set_node_conditions(node_index, conditions);
  }
  if (node.stop_action && !is_stopped) {
    host_.restart_node(node_index, *std::exchange(node.stop_action, std::nullopt));
  }
}

void ClusterFaults::update_store_member(int member_index) {
  StoreMember& member = store_members_[member_index];
  StoreMemberState state = StoreMemberState::kRunning;
  for (const AppliedFault& applied : member.faults) {
    if (applied.interval.contains(timers_.get_now())) {
      state = std::max(state, *get_store_member_state(applied.fault.action));
    }
  }
  // A killed member stays so until it can run again: there is no process to pause.
  if (state != member.state &&
      (member.state != StoreMemberState::kKilled || state == StoreMemberState::kRunning)) {
    member.state = state;
    host_.set_store_member_state(member_index, state);
  }
}

}  // namespace tickwire

// Draws a scenario's faults.
#include <array>

#include "scenario/simulation/scenario_generator.h"

namespace tickwire {

using enum FaultAction;
using enum FaultTarget;

// One fault of a node lasts beyond the catch-up limit of 2 s, or beyond the timeouts of 10 s.
void ScenarioGenerator::draw_long_fault() {
  Fault& fault = scenario_.faults[random_.draw_bits() % scenario_.faults.size()];
  const auto is_node = [](FaultTarget target) { return target <= kAllNodes; };
  if (random_.draw_bool(0.04) && fault.duration_s > 0 && fault.action != kBlackout &&
      std::ranges::all_of(fault.targets, is_node)) {
    fault.duration_s = draw_number(1.5, 14);
    scenario_.duration_s = round_number(scenario_.duration_s + fault.duration_s + 2);
  }
}

// The match's record and its replicas come to disagree: the record is deleted, or several
// replicas are unreachable for about as long as it takes to abort their match.
void ScenarioGenerator::draw_record_fault() {
  Fault fault{.at_s = draw_number(0, scenario_.duration_s), .action = kDeleteRecord};
  if (random_.draw_bool(0.03)) {
    scenario_.duration_s = round_number(scenario_.duration_s + choose<double>({{0, 1}, {5, 2}}));
    fault.action = choose<FaultAction>({{kDeleteRecord, 2}, {kDeleteAllKeys, 1}});
    // The deletion races with the writes of a creation, or with those of a change of members.
    fault.at_s = choose<double>({{fault.at_s, 1}, {std::min(fault.at_s, draw_number(0, 1)), 1}});
    fault.on = choose<FaultTrigger>({{FaultTrigger::kNone, 4},
                                     {FaultTrigger::kHandover, 1},
                                     {FaultTrigger::kReconfiguration, 1}});
  } else if (random_.draw_bool(0.03)) {
    fault.action = choose<FaultAction>({{kPause, 1}, {kPartition, 1}});
    fault.targets = {kPrimary, kStandby};
    fault.targets.resize(choose<std::size_t>({{2, 1}, {3, 3}}), kStandby);
    fault.duration_s = draw_number(9, 16);
    scenario_.duration_s = round_number(scenario_.duration_s + fault.duration_s);
  } else {
    return;
  }
  scenario_.faults.push_back(fault);
}

// After the other faults, the machine of a primary or a standby becomes slow, or its egress is
// limited to 40 to 4,000 bytes per tick and match.
void ScenarioGenerator::draw_slow_machine() {
  if (random_.draw_bool(0.95) || scenario_.simulation.extra_snapshot_cost_us > 0) {
    return;
  }
  Fault fault{.at_s = round_number(scenario_.duration_s + 1),
              .action = kSlowNetwork,
              .targets = {choose<FaultTarget>({{kPrimary, 2}, {kStandby, 1}})},
              .duration_s = draw_number(1, 2 * kSlowFaultDurationS)};
  // A match needs two machines whose links carry its frames, and a standby that diverges needs
  // the primary's link for the full state.
  const bool has_lost_machine =
      has_lasting_fault_ || std::ranges::count(scenario_.faults, kDrain, &Fault::action) > 0;
  if (random_.draw_bool(0.3) ||
      scenario_.cluster.get_machine_count() < (has_lost_machine ? 4 : 3) ||
      scenario_.simulation.game_variant == GameVariant::kMisdeclared) {
    fault.delay_ms = draw_number(5, 60);
  } else {
    fault.egress_kbit_s = draw_egress_kbit_s();
  }
  scenario_.duration_s = round_number(fault.at_s + kSlowFaultDurationS);
  scenario_.faults.push_back(fault);
}

// Some isolations cut only the peers or only the store, or the store refuses writes during a
// fault.
void ScenarioGenerator::draw_partial_outage() {
  if (random_.draw_bool(0.85) || scenario_.simulation.extra_snapshot_cost_us > 0) {
    return;
  }
  for (Fault& fault : scenario_.faults) {
    if (fault.action >= kIsolate && fault.action <= kIsolateInbound &&
        std::ranges::none_of(fault.targets, is_store_target)) {
      fault.action =
          choose<FaultAction>({{fault.action, 1}, {kPartitionPeers, 2}, {kIsolateFromStore, 1}});
    }
  }
  if (random_.draw_bool(0.2)) {
    const double duration_s = draw_number(0.1, 6);
    const Fault& full_store = add_timed_fault(kStoreFull, draw_number(0, 1), duration_s);
    scenario_.duration_s = std::max(scenario_.duration_s, full_store.duration_s);
  }
}

// The first match ends or aborts amid the other faults. While the backend reads and acknowledges
// its result, the holders fail or are partitioned, and the store may lose data.
void ScenarioGenerator::draw_result_faults() {
  const SimulationSection& simulation = scenario_.simulation;
  if (random_.draw_bool(0.85) || simulation.extra_snapshot_cost_us > 0 ||
      simulation.private_state_kib > 2 || scenario_.duration_s > 6 ||
      std::ranges::count(scenario_.faults, kJoinStorm, &Fault::action) > 0) {
    return;
  }
  const double end_s = draw_number(0.1, scenario_.duration_s);
  // Records are restored, and lost copies replaced, after 5 to 10 s.
  const auto span_s = choose<double>({{1, 2}, {6, 2}, {14, 1}});
  const auto draw_time_s = [&] { return draw_number(std::max(0.0, end_s - 0.5), end_s + span_s); };
  if (random_.draw_bool(0.7)) {
    add_timed_fault(kEndMatch, end_s, 0);
  } else {
    add_timed_fault(kPowerLoss, end_s, draw_number(0.05, 1)).targets = {kAllNodes};
  }
  add_timed_fault(kReadResult, end_s, 0);
  if (random_.draw_bool(0.8)) {
    const double time_s = draw_time_s();
    add_timed_fault(kAcknowledgeResult, time_s, draw_or_zero(0.3, span_s));
  }
  for (int count = random_.draw_int(0, 4); count > 0; --count) {
    add_holder_fault(draw_time_s(), span_s);
  }
  if (random_.draw_bool(0.5)) {
    add_store_data_loss(draw_time_s());
  }
  scenario_.duration_s = std::max(scenario_.duration_s, round_number(end_s + span_s + 1));
}

// Amid the other faults and in any cluster: a throttled link, a CPU that needs up to two ticks
// for one, or a long outage of the store.
void ScenarioGenerator::draw_severe_fault() {
  if (random_.draw_bool(0.97) || scenario_.simulation.extra_snapshot_cost_us > 0 ||
      scenario_.match.extra_tick_cost_us > 0) {
    return;
  }
  const auto action = choose<FaultAction>({{kSlowNetwork, 1}, {kCpuOverload, 1}, {kPause, 1}});
  const double time_s = draw_number(0, 1);
  Fault& fault = add_timed_fault(action, time_s, draw_number(1, 12));
  if (action == kSlowNetwork) {
    fault.egress_kbit_s = draw_egress_kbit_s();
  } else if (action == kCpuOverload) {
    fault.delay_ms = std::round(draw_number(600, 2000) / scenario_.match.tick_rate);
  } else {
    fault.targets = {kStoreAll};
  }
  scenario_.duration_s = std::max(scenario_.duration_s, fault.duration_s);
}

// Stalls around the standbys' shortest timeout, amid the other faults. The workers of an overload
// have no time to lose.
void ScenarioGenerator::draw_cpu_steal() {
  random_ = Random(Random(scenario_.seed ^ 0x57ea'0000'0000).draw_bits());
  if (random_.draw_bool(0.92) || scenario_.simulation.extra_snapshot_cost_us > 0 ||
      scenario_.match.extra_tick_cost_us > 0) {
    return;
  }
  const double time_s = draw_number(0, scenario_.duration_s / 2);
  Fault& fault = add_timed_fault(kCpuSteal, time_s, draw_number(0.5, 4));
  fault.share = draw_number(0.02, 0.25);
  fault.delay_ms = draw_number(2, 20);
}

// Witnesses fail shortly before or after other faults, or during the decisions that those cause.
void ScenarioGenerator::draw_witness_faults() {
  if (scenario_.simulation.extra_snapshot_cost_us > 0) {
    return;
  }
  for (int count = choose<int>({{0, 5}, {1, 3}, {2, 1}, {3, 1}}); count > 0; --count) {
    const Fault cause = scenario_.faults[random_.draw_bits() % scenario_.faults.size()];
    Fault fault{.at_s = cause.at_s, .targets = {kWitness}};
    fault.action = choose<FaultAction>({{kKill, 4},
                                        {kKillWipe, 1},
                                        {kPowerLoss, 2},
                                        {kPause, 4},
                                        {kIsolateFromCluster, 2},
                                        {kIsolateOutbound, 2},
                                        {kIsolateInbound, 2},
                                        {kDrain, 2},
                                        {kDiskFull, 1}});
    fault.duration_s = draw_fault_duration_s(fault);
    if (random_.draw_bool(0.4)) {
      fault.on = choose_trigger(cause);
    } else {
      fault.at_s = round_number(std::max(0.0, cause.at_s + draw_number(-0.4, 0.3)));
    }
    scenario_.faults.push_back(fault);
  }
}

// Half of these runs also lose two replicas at once. Overload is sized for the loss of one.
void ScenarioGenerator::draw_failure_tolerance() {
  if (random_.draw_bool(0.75) || scenario_.cluster.standby_count < 2 ||
      scenario_.simulation.extra_snapshot_cost_us > 0) {
    return;
  }
  scenario_.match.failure_tolerance = 2;
  // A smaller cluster refuses such matches.
  ClusterSection& cluster = scenario_.cluster;
  const int min_machine_count = cluster.witness_node_count > 0 ? 4 : 5;
  cluster.node_count = std::max(cluster.node_count, min_machine_count * cluster.nodes_per_machine);
  if (random_.draw_bool(0.5)) {
    const auto action = choose<FaultAction>(
        {{kKill, 4}, {kKillWipe, 1}, {kPowerLoss, 1}, {kPause, 2}, {kPartition, 2}});
    const double time_s = draw_number(0, std::min(scenario_.duration_s, 2.0));
    Fault& fault = add_timed_fault(action, time_s, draw_number(0.1, 3));
    fault.targets = {choose<FaultTarget>({{kPrimary, 3}, {kStandby, 1}}), kStandby};
    scenario_.duration_s = std::max(scenario_.duration_s, round_number(time_s + 2.5));
  }
}

double ScenarioGenerator::draw_egress_kbit_s() {
  return std::round(0.32 * std::pow(100, draw_number(0, 1)) * scenario_.match.tick_rate *
                    scenario_.match.count);
}

void ScenarioGenerator::add_holder_fault(double time_s, double max_duration_s) {
  const auto action = choose<FaultAction>({{kPartitionPeers, 6},
                                           {kPartition, 2},
                                           {kIsolateFromStore, 2},
                                           {kKill, 3},
                                           {kPowerLoss, 2},
                                           {kKillWipe, 1},
                                           {kKillStale, 1},
                                           {kPause, 2},
                                           {kDrain, 3},
                                           {kDiskFull, 1}});
  Fault& fault = add_timed_fault(action, time_s, draw_number(0.05, max_duration_s));
  fault.targets = choose<std::vector<FaultTarget>>({{{kPrimary}, 3},
                                                    {{kStandby}, 3},
                                                    {{kRandomNode}, 1},
                                                    {{kPrimary, kStandby}, 2},
                                                    {{kStandby, kRandomNode}, 1}});
}

void ScenarioGenerator::add_store_data_loss(double time_s) {
  const auto action =
      choose<FaultAction>({{kRestoreStore, 4}, {kDeleteRecord, 1}, {kDeleteAllKeys, 1}});
  if (action != kRestoreStore) {
    add_timed_fault(action, time_s, 0);
    return;
  }
  const double backup_time_s = draw_number(0, time_s);
  add_timed_fault(kRestoreStore, backup_time_s, round_number(time_s - backup_time_s + 0.1));
  if (random_.draw_bool(0.6)) {  // The runbook stops all nodes for a restore.
    add_timed_fault(kKill, time_s, 0.2).targets = {kAllNodes};
  }
}

Fault& ScenarioGenerator::add_timed_fault(FaultAction action, double time_s, double duration_s) {
  return scenario_.faults.emplace_back(
      Fault{.at_s = time_s, .action = action, .duration_s = duration_s});
}

// One fault, and further ones that hit while the cluster is reacting to it.
void ScenarioGenerator::add_random_episode(double time_s) {
  if (random_.draw_bool(0.3)) {
    add_client_fault(round_number(std::max(0.0, time_s + draw_number(-0.05, 0.15))));
  }
  const Fault first = add_node_fault(time_s);
  for (int count = choose<int>({{0, 2}, {1, 4}, {2, 3}, {3, 1}}); count > 0; --count) {
    if (random_.draw_bool(0.5)) {
      add_node_fault(time_s).on = choose_trigger(first);
    } else {
      add_node_fault(round_number(time_s + draw_number(0, 0.3)));
    }
  }
}

// Loses the primary while its standbys hold logs of different lengths and the set of standbys is
// changing. Independent faults rarely coincide like this.
void ScenarioGenerator::add_uneven_takeover(double time_s) {
  const auto add_fault = [&](FaultAction action, FaultTarget target, double at_s,
                             double duration_s) {
    scenario_.faults.push_back({.at_s = round_number(at_s),
                                .action = action,
                                .targets = {target},
                                .duration_s = duration_s});
  };
  // A standby that is silent is removed after the failure timeout, and one that is leaving as
  // soon as possible. Another one starts to miss frames just before or after that.
  const auto cause =
      choose<FaultAction>({{kPause, 2}, {kIsolateOutbound, 3}, {kDrain, 4}, {kDiskFull, 1}});
  const double cause_time_s = time_s + 0.06;
  add_fault(cause, kStandby, cause_time_s, draw_number(0.11, 0.2));
  const double lag_time_s =
      cause_time_s + (cause == kDrain ? draw_number(-0.06, 0.05) : draw_number(0.03, 0.18));
  const double lag_duration_s = draw_number(0.08, 0.2);
  add_fault(kIsolateInbound, choose<FaultTarget>({{kStandby, 4}, {kRandomNode, 1}}), lag_time_s,
            lag_duration_s);
  const auto loss = choose<FaultAction>({{kKill, 2}, {kPause, 1}, {kIsolateFromCluster, 1}});
  const double loss_time_s = lag_time_s + draw_number(0.02, lag_duration_s);
  add_fault(loss, kPrimary, loss_time_s, draw_number(0.3, 0.8));
}

FaultTrigger ScenarioGenerator::choose_trigger(const Fault& cause) {
  using enum FaultTrigger;
  if (cause.targets.front() != kPrimary) {
    return kReconfiguration;
  }
  const bool causes_handover =
      cause.action == kDrain || cause.action == kDiskFull || cause.action == kIsolateFromClients;
  return choose<FaultTrigger>(
      {{causes_handover ? kHandover : kTakeover, 2}, {kReconfiguration, 1}});
}

Fault& ScenarioGenerator::add_node_fault(double time_s) {
  Fault fault{.at_s = time_s};
  fault.action = choose<FaultAction>({{kKill, 6},
                                      {kKillWipe, 1},
                                      {kKillStale, 1},
                                      {kPowerLoss, 3},
                                      {kPause, 10},
                                      {kIsolate, 3},
                                      {kIsolateFromCluster, 7},
                                      {kIsolateOutbound, 4},
                                      {kIsolateInbound, 7},
                                      {kIsolateFromClients, 2},
                                      {kDrain, 5},
                                      {kSlowDisk, 3},
                                      {kDiskFull, 2},
                                      {kCpuOverload, 1},
                                      {kSlowNetwork, 1},
                                      {kClockJump, 1}});
  fault.targets = {choose_target(fault.action)};
  if (random_.draw_bool(0.1)) {
    const FaultTarget second = choose_target(fault.action);
    fault.targets.insert(fault.targets.end(), second == fault.targets.front() ? 0 : 1, second);
  }
  fault.duration_s = draw_fault_duration_s(fault);
  if (fault.action == kSlowDisk) {
    fault.delay_ms = draw_number(5, 800);
  } else if (fault.action == kCpuOverload) {
    fault.delay_ms = draw_number(0.1, 600.0 / scenario_.match.tick_rate / scenario_.match.count);
  } else if (fault.action == kSlowNetwork) {
    fault.delay_ms = draw_number(1, 30);
  } else if (fault.action == kClockJump) {
    const auto max_offset_ms = choose<double>({{1e3, 1}, {2e4, 1}, {4e6, 1}});
    fault.offset_ms = draw_number(-1, 1) * max_offset_ms;
  }
  return scenario_.faults.emplace_back(fault);
}

FaultTarget ScenarioGenerator::choose_target(FaultAction action) {
  const int store_weight = get_store_member_state(action).has_value() ? 1 : 0;
  return choose<FaultTarget>({{kPrimary, 40},
                              {kStandby, 36},
                              {kRandomNode, 10},
                              {kRandomZone, 1},
                              {kAllNodes, action == kPowerLoss ? 8 : 1},
                              {kStoreLeader, 10 * store_weight},
                              {kStoreAll, 3 * store_weight}});
}

// Most faults end close to a timeout of the protocol, so that the target returns while the others
// are replacing it.
double ScenarioGenerator::draw_fault_duration_s(const Fault& fault) {
  const bool may_last = fault.action <= kPause && fault.targets.size() == 1 &&
                        fault.targets.front() <= kRandomNode && !has_lasting_fault_;
  if (may_last && random_.draw_bool(0.1)) {
    has_lasting_fault_ = true;
    return 0;
  }
  const auto [low, high] = choose<std::pair<double, double>>(
      {{{0.005, 0.09}, 2}, {{0.09, 0.16}, 4}, {{0.16, 0.5}, 3}, {{0.5, 1.5}, 2}});
  return draw_number(low, high);
}

void ScenarioGenerator::add_client_fault(double time_s) {
  Fault fault{.at_s = time_s};
  fault.action = choose<FaultAction>({{kEventStorm, 8},
                                      {kBlackout, 3},
                                      {kRebind, 3},
                                      {kClientRestart, 4},
                                      {kGameCrash, 1},
                                      {kJoinStorm, 1}});
  if (fault.action == kEventStorm) {
    fault.count = random_.draw_int(1, 150);
  } else if (fault.action == kBlackout) {
    fault.duration_s = draw_number(0.05, 1);
  } else if (fault.action == kGameCrash) {
    // A further draw would change the rest of each seed's scenario.
    constexpr std::array kGameFaults{kGameCrash, kGameKill, kGameHang};
    fault.action = kGameFaults.at(scenario_.seed % kGameFaults.size());
  }
  scenario_.faults.push_back(fault);
}

}  // namespace tickwire

// Draws a scenario's cluster, matches and players.
#include "scenario/simulation/scenario_generator.h"

namespace tickwire {

using enum FaultAction;
using enum FaultTarget;

void ScenarioGenerator::draw_cluster() {
  ClusterSection& cluster = scenario_.cluster;
  cluster.standby_count = choose<int>({{2, 7}, {1, 3}});
  cluster.nodes_per_machine = choose<int>({{1, 9}, {2, 1}});
  const int machine_count = cluster.standby_count + choose<int>({{1, 3}, {2, 4}, {3, 3}, {4, 1}});
  cluster.node_count = machine_count * cluster.nodes_per_machine;
  cluster.threads_per_node = choose<int>({{1, 9}, {2, 1}});
  cluster.zone_count = choose<int>({{1, 1}, {3, 1}});
  cluster.store_member_count = choose<int>({{1, 1}, {3, 2}});
  cluster.link_rtt_ms = draw_or_zero(0.7, choose<double>({{2, 1}, {30, 1}}));
  cluster.link_loss_percent = draw_or_zero(0.6, choose<double>({{2, 1}, {15, 1}}));
  SimulationSection& simulation = scenario_.simulation;
  simulation.link_jitter_ms = draw_or_zero(0.5, choose<double>({{1, 1}, {20, 1}}));
  simulation.clock_drift_ppm = draw_or_zero(0.5, 1000);
  simulation.store_delay_ms = random_.draw_bool(0.4) ? draw_number(20, 150) : 0;
  simulation.store_timeout_percent = draw_or_zero(0.4, 15);
}

void ScenarioGenerator::draw_players() {
  scenario_.match.count = choose<int>({{1, 8}, {2, 1}, {3, 1}});
  scenario_.match.player_count = choose<int>({{1, 2}, {2, 5}, {4, 1}});
  scenario_.match.tick_rate = choose<int>({{20, 1}, {30, 2}, {60, 6}, {128, 1}});
  scenario_.players.frame_rate = choose<double>({{30, 1}, {60, 4}, {144, 1}});
  scenario_.players.churn_per_minute = draw_or_zero(0.3, 120);
  LinkSection& link = scenario_.links.front();
  // A short round trip gets a client's acknowledgements back within a change of configuration.
  link.rtt_low_ms = choose<double>({{2, 1}, {40, 1}});
  link.rtt_high_ms = link.rtt_low_ms * 5;
  link.options.loss_model = choose<LossModel>(
      {{LossModel::kUniform, 1}, {LossModel::kGilbert, 1}, {LossModel::kOutage, 2}});
  link.options.loss_percent = draw_or_zero(0.7, 10);
}

// A heavy game stays on state frames, and a busy worker defers events and fsyncs. Both stay
// within a worker's capacity, so faults that add load are not combined with them.
void ScenarioGenerator::draw_tick_cost() {
  const auto adds_load = [](const Fault& fault) {
    return fault.action == kCpuOverload || fault.action == kJoinStorm;
  };
  if (random_.draw_bool(0.85) || std::ranges::any_of(scenario_.faults, adds_load)) {
    return;
  }
  const double load = random_.draw_bool(0.5) ? draw_number(0.05, 0.3) : draw_number(0.69, 0.72);
  scenario_.match.extra_tick_cost_us =
      std::round(1e6 * load / scenario_.match.tick_rate / scenario_.match.count);
}

// A sweep's matches have few events, so most would never spool one or fetch a history.
void ScenarioGenerator::draw_seed_costs() {
  scenario_.simulation.resident_event_kib = choose<int>({{0, 1}, {256, 1}});
  if (random_.draw_bool(0.15)) {
    const double load_s = draw_number(0.01, choose<double>({{0.5, 5}, {3, 2}, {10, 1}}));
    scenario_.match.extra_load_cost_ms = std::round(1000 * load_s);
    scenario_.warmup_s = round_number(scenario_.warmup_s + load_s);
    scenario_.duration_s = round_number(scenario_.duration_s + load_s);
  }
}

// A sweep has small snapshots, so it is the events of a storm that meet a small MTU.
void ScenarioGenerator::draw_mtu() {
  scenario_.links.front().options.mtu =
      choose<std::size_t>({{800, 1}, {1100, 1}, {1228, 1}, {1280, 2}, {1420, 1}, {1500, 4}});
}

void ScenarioGenerator::draw_game_variant() {
  using enum GameVariant;
  SimulationSection& simulation = scenario_.simulation;
  simulation.game_variant = choose<GameVariant>(
      {{kNondeterministic, 10}, {kUnchanged, 5}, {kSelfChecking, 4}, {kMisdeclared, 1}});
  if (simulation.game_variant != kUnchanged) {
    simulation.private_state_kib = choose<int>({{0, 35}, {2, 5}, {8, 6}, {64, 4}});
  }
}

// Some state exists only in an old match: its first events are older than a client's backlog may
// be, and the memory of its creation has expired. Few scenarios have one, because they are slow.
void ScenarioGenerator::draw_match_age() {
  if (random_.draw_bool(0.02)) {
    scenario_.warmup_s = draw_number(31, 70);
  }
}

// Even the small worlds of a sweep exceed these caps at times, and then get chained deltas.
void ScenarioGenerator::draw_downlink_cap() {
  if (random_.draw_bool(0.25)) {
    scenario_.match.max_downlink_kbit_s = random_.draw_int(64, 96);
  }
}

// Replaces the faults by load: each worker gets several matches, whose snapshots take 50 to 160%
// of its time at the full rate. The matches may start at once, and a burst of creations and a
// node fault may follow.
void ScenarioGenerator::draw_overload() {
  const ClusterSection& cluster = scenario_.cluster;
  const int worker_count = cluster.node_count * cluster.threads_per_node;
  if (random_.draw_bool(0.985) || scenario_.match.extra_tick_cost_us > 0 ||
      scenario_.warmup_s > 1 || worker_count > 6) {
    return;
  }
  scenario_.faults.clear();
  scenario_.warmup_s = 6;
  scenario_.duration_s = 3;
  scenario_.simulation.private_state_kib = 0;
  MatchSection& match = scenario_.match;
  const int matches_per_worker = random_.draw_int(3, 4);
  match.count = matches_per_worker * worker_count;
  match.player_count = 2;
  match.tick_rate = std::max(match.tick_rate, 60);
  scenario_.simulation.extra_snapshot_cost_us = std::round(
      1e6 * draw_number(0.5, 1.6) / (matches_per_worker * match.player_count * match.tick_rate));
  if (random_.draw_bool(0.5)) {
    scenario_.faults.push_back({.at_s = draw_number(0, 1),
                                .action = kJoinStorm,
                                .count = random_.draw_int(2, 2 * match.count)});
  }
  match.start_spread_s = choose<double>({{0, 1}, {4, 1}});
  // The reserve for takeovers covers one machine, and two machines keep none.
  if (random_.draw_bool(0.7) && cluster.get_machine_count() > 2) {
    Fault& fault = add_node_fault(draw_number(0, 1));
    fault.targets = {choose<FaultTarget>({{kPrimary, 1}, {kStandby, 1}})};
    scenario_.duration_s = kSlowFaultDurationS + 1;
  }
}

// The faults start when the 16-bit counters of a session wrap: its inputs, the server's packet
// numbers and the spawn keys. The match really plays that long, because a value that has been
// stale since the join would look right in a session that merely started with high counters.
void ScenarioGenerator::draw_counter_wrap() {
  const MatchSection& match = scenario_.match;
  const SimulationSection& simulation = scenario_.simulation;
  if (random_.draw_bool(0.998) || match.count > 1 || match.tick_rate < 60 ||
      simulation.private_state_kib > 2) {
    return;
  }
  scenario_.players.churn_per_minute = 0;
  scenario_.warmup_s = round_number(65'536.0 / match.tick_rate + match.extra_load_cost_ms / 1000 +
                                    draw_number(-0.5, 0.3));
}

// Overload is sized for the workers that were drawn first.
void ScenarioGenerator::draw_node_layout() {
  ClusterSection& cluster = scenario_.cluster;
  if (scenario_.simulation.extra_snapshot_cost_us == 0) {
    cluster.threads_per_node = choose<int>({{cluster.threads_per_node, 5}, {2, 2}, {3, 2}, {8, 1}});
  }
  cluster.witness_node_count = choose<int>({{0, 3}, {1, 1}, {2, 1}});
  if (cluster.witness_node_count > 0 && random_.draw_bool(0.3)) {
    cluster.zone_count = 2;
  }
}

// Only a retained outbox file outlives a loss of the store's data, so such runs keep the default.
void ScenarioGenerator::draw_store_use() {
  // A repeated creation without an id adds a match, for which a loaded cluster has no capacity.
  scenario_.match.generated_ids = random_.draw_bool(0.4) &&
                                  scenario_.match.extra_tick_cost_us == 0 &&
                                  scenario_.simulation.extra_snapshot_cost_us == 0;
  const auto loses_store_data = [](const Fault& fault) {
    return fault.action >= kDeleteRecord && fault.action <= kRestoreStore;
  };
  if (random_.draw_bool(0.7) && std::ranges::none_of(scenario_.faults, loses_store_data)) {
    scenario_.simulation.outbox_retention_s = 0;
  }
}

}  // namespace tickwire

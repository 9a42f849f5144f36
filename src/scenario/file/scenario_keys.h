// The keys of a scenario file with their allowed values. The reader and the writer both visit these
// lists, so they cannot disagree.
#pragma once

#include <array>
#include <limits>

#include "match/match_spec.h"
#include "scenario/scenario.h"
#include "transport/model/link_option_ranges.h"

namespace tickwire {

// Each list of names is in the order of its enumerators.
using KeyChoices = std::span<const std::string_view>;

inline constexpr auto kLossModelNames =
    std::to_array<std::string_view>({"uniform", "gilbert", "outage", "trace"});
inline constexpr auto kFaultActionNames = std::to_array<std::string_view>({"kill",
                                                                           "kill_wipe",
                                                                           "kill_stale",
                                                                           "power_loss",
                                                                           "pause",
                                                                           "isolate",
                                                                           "isolate_from_cluster",
                                                                           "partition",
                                                                           "partition_peers",
                                                                           "isolate_outbound",
                                                                           "isolate_inbound",
                                                                           "isolate_from_clients",
                                                                           "isolate_from_store",
                                                                           "drain",
                                                                           "slow_disk",
                                                                           "disk_full",
                                                                           "cpu_overload",
                                                                           "cpu_steal",
                                                                           "slow_network",
                                                                           "clock_jump",
                                                                           "blackout",
                                                                           "rebind",
                                                                           "client_restart",
                                                                           "game_crash",
                                                                           "game_kill",
                                                                           "game_hang",
                                                                           "event_storm",
                                                                           "join_storm",
                                                                           "delete_record",
                                                                           "delete_all_keys",
                                                                           "restore_store",
                                                                           "store_full",
                                                                           "end_match",
                                                                           "abort_match",
                                                                           "read_result",
                                                                           "acknowledge_result"});
inline constexpr auto kGameVariantNames = std::to_array<std::string_view>(
    {"unchanged", "self_checking", "nondeterministic", "misdeclared"});
inline constexpr auto kFaultTargetNames =
    std::to_array<std::string_view>({"primary", "standby", "witness", "random_node", "random_zone",
                                     "all_nodes", "store_leader", "store_all"});
inline constexpr auto kFaultTriggerNames =
    std::to_array<std::string_view>({"", "takeover", "reconfiguration", "handover"});
// The parameters of the game that the file keeps in [match] and not in [world].
inline constexpr auto kMatchParameterNames =
    std::to_array<std::string_view>({"relevance", "relevance_radius_m"});

inline constexpr double kMaxScenarioSeconds = 604'800;
inline constexpr int kMaxScenarioMatchCount = 100'000;

void visit_keys(auto& visitor, Scenario& scenario) {
  visitor.visit_text("name", scenario.name);
  visitor.visit_number("seed", scenario.seed, 0, std::numeric_limits<std::int64_t>::max());
  visitor.visit_number("warmup_s", scenario.warmup_s, 0, kMaxScenarioSeconds);
  visitor.visit_number("duration_s", scenario.duration_s, 0.1, kMaxScenarioSeconds);
}

void visit_keys(auto& visitor, ClusterSection& cluster) {
  visitor.visit_number("node_count", cluster.node_count, 1, 10'000);
  visitor.visit_number("witness_node_count", cluster.witness_node_count, 0, 100);
  visitor.visit_number("threads_per_node", cluster.threads_per_node, 1, 64);
  visitor.visit_number("nodes_per_machine", cluster.nodes_per_machine, 1, 1000);
  visitor.visit_number("zone_count", cluster.zone_count, 1, 1000);
  visitor.visit_number("standby_count", cluster.standby_count, 1, 2);
  visitor.visit_either("store_member_count", cluster.store_member_count, 1, 3);
  visitor.visit_flag("store_tls", cluster.store_tls);
  visitor.visit_flag("pin_cores", cluster.pin_cores);
  visitor.visit_number("link_rtt_ms", cluster.link_rtt_ms, 0, kMaxLinkRttMs);
  visitor.visit_number("link_loss_percent", cluster.link_loss_percent, 0, 100);
}

void visit_keys(auto& visitor, SimulationSection& simulation) {
  visitor.visit_number("link_jitter_ms", simulation.link_jitter_ms, 0, kMaxLinkRttMs);
  visitor.visit_number("clock_drift_ppm", simulation.clock_drift_ppm, 0, 100'000);
  visitor.visit_number("store_request_rate", simulation.store_request_rate, 1, 7700);
  visitor.visit_number("store_delay_ms", simulation.store_delay_ms, 0, 180);
  visitor.visit_number("store_round_trip_ms", simulation.store_round_trip_ms, 0, 200);
  visitor.visit_number("store_timeout_percent", simulation.store_timeout_percent, 0, 50);
  visitor.visit_choice("game_variant", simulation.game_variant, kGameVariantNames);
  visitor.visit_number("private_state_kib", simulation.private_state_kib, 0, 2048);
  visitor.visit_number("failure_timeout_ms", simulation.failure_timeout_ms, 20, 10'000);
  visitor.visit_number("extra_snapshot_cost_us", simulation.extra_snapshot_cost_us, 0, 100'000);
  visitor.visit_number("resident_event_kib", simulation.resident_event_kib, 0, 1 << 20);
  visitor.visit_number("outbox_retention_s", simulation.outbox_retention_s, 0, kMaxScenarioSeconds);
}

void visit_keys(auto& visitor, MatchSection& match) {
  visitor.visit_number("count", match.count, 1, kMaxScenarioMatchCount);
  visitor.visit_number("player_count", match.player_count, 1, kMaxPlayerCount);
  visitor.visit_number("tick_rate", match.tick_rate, kMinTickRate, kMaxTickRate);
  visitor.visit_number("failure_tolerance", match.failure_tolerance, 1, 2);
  visitor.visit_number("start_spread_s", match.start_spread_s, 0, kMaxScenarioSeconds);
  visitor.visit_number("extra_tick_cost_us", match.extra_tick_cost_us, 0, 1'000'000);
  visitor.visit_number("extra_load_cost_ms", match.extra_load_cost_ms, 0, 50'000);
  visitor.visit_number("max_downlink_kbit_s", match.max_downlink_kbit_s, 0, kMaxDownlinkCapKbitS);
  visitor.visit_flag("generated_ids", match.generated_ids);
}

void visit_keys(auto& visitor, PlayersSection& players) {
  visitor.visit_number("churn_per_minute", players.churn_per_minute, 0, 6000);
  visitor.visit_number("clock_drift_ppm", players.clock_drift_ppm, 0, 100'000);
  visitor.visit_number("frame_rate", players.frame_rate, 1, 10'000);
  visitor.visit_number("light_share", players.light_share, 0, 1);
}

void visit_keys(auto& visitor, LinkSection& link) {
  visitor.visit_text("name", link.name);
  visitor.visit_number("share", link.share, 0, 1e9);
  visitor.visit_interval("rtt_ms", link.rtt_low_ms, link.rtt_high_ms, kMaxLinkRttMs);
  for (const LinkOptionRange& range : kLinkOptionRanges) {
    visitor.visit_number(range.name, link.options.*range.member, range.min, range.max);
  }
  visitor.visit_choice("loss_model", link.options.loss_model, kLossModelNames);
  visitor.visit_text("trace_file", link.trace_file);
  visitor.visit_number("mtu", link.options.mtu, kMinLinkMtu, kMaxLinkMtu);
  visitor.visit_flag("nat", link.options.nat);
  visitor.visit_number("path_count", link.path_count, 1, 2);
  visitor.visit_flag("blocks_udp", link.blocks_udp);
  visitor.visit_number("second_path_extra_rtt_ms", link.second_path_extra_rtt_ms, 0, kMaxLinkRttMs);
  visitor.visit_flag("paths_share_outages", link.paths_share_outages);
}

void visit_keys(auto& visitor, Fault& fault) {
  visitor.visit_number("at_s", fault.at_s, 0, kMaxScenarioSeconds);
  visitor.visit_choice("action", fault.action, kFaultActionNames);
  visitor.visit_targets("target", fault.targets, has_targets(fault.action));
  visitor.visit_number("duration_s", fault.duration_s, 0, kMaxScenarioSeconds);
  visitor.visit_number("repeat_every_s", fault.repeat_every_s, 0, kMaxScenarioSeconds);
  visitor.visit_choice("on", fault.on, kFaultTriggerNames);
  visitor.visit_number("offset_ms", fault.offset_ms, -1e11, 1e11);
  visitor.visit_number("share", fault.share, 0, 1);
  visitor.visit_number("count", fault.count, 1,
                       fault.action == FaultAction::kEventStorm
                           ? static_cast<int>(kMaxEventsPerTick)
                           : kMaxScenarioMatchCount);
  visitor.visit_number("delay_ms", fault.delay_ms, 0, 600'000);
  visitor.visit_number("egress_kbit_s", fault.egress_kbit_s, 0, 1e9);
}

}  // namespace tickwire

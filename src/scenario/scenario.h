// A parsed scenario file. Members have the names, units and defaults of the file's keys, which
// docs/scenarios.md describes.
#pragma once

#include <algorithm>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "tickwire/link_model.h"
#include "tickwire/parameters.h"

namespace tickwire {

struct ClusterSection {
  int node_count = 4;
  int witness_node_count = 0;  // Their indexes follow those of the `node_count` nodes.
  int threads_per_node = 1;
  int nodes_per_machine = 1;
  int zone_count = 1;
  int standby_count = 2;
  int store_member_count = 1;
  bool store_tls = false;
  bool pin_cores = false;
  double link_rtt_ms = 0;
  double link_loss_percent = 0;

  [[nodiscard]] int get_total_node_count() const { return node_count + witness_node_count; }
  [[nodiscard]] bool is_witness_only(int node_index) const { return node_index >= node_count; }
  [[nodiscard]] int get_machine_index(int node_index) const {
    return is_witness_only(node_index) ? get_machine_count() + node_index - node_count
                                       : node_index / nodes_per_machine;
  }
  [[nodiscard]] int get_zone_index(int node_index) const {
    return is_witness_only(node_index) ? zone_count : get_machine_index(node_index) % zone_count;
  }
  // Without the machines of witness-only nodes.
  [[nodiscard]] int get_machine_count() const { return (node_count - 1) / nodes_per_machine + 1; }
};

// How `sim` wraps the game. See SelfCheckingGame.
enum class GameVariant : std::uint8_t {
  kUnchanged,
  kSelfChecking,      // As deterministic as the game.
  kNondeterministic,  // Instances diverge, and `restore` drops some saved bytes.
  kMisdeclared,       // Declared as the game is, but its standbys diverge.
};

// Conditions that only `sim` creates.
struct SimulationSection {
  double link_jitter_ms = 0;          // Between nodes. Drawn per datagram, so it reorders.
  double clock_drift_ppm = 0;         // Of each server machine, at most.
  double store_request_rate = 7700;   // Per second. Requests above it queue.
  double store_delay_ms = 0;          // At most; half before a request commits, half after.
  double store_round_trip_ms = 0;     // Charged for each round trip of a request.
  double store_timeout_percent = 0;   // Requests that time out, and may commit at once or later.
  double failure_timeout_ms = 100;    // WorkerOptions::failure_timeout.
  double extra_snapshot_cost_us = 0;  // Lets a few players overload a worker.
  int resident_event_kib = 256;       // WorkerOptions::min_resident_event_bytes.
  double outbox_retention_s = 86400;  // WorkerOptions::outbox_retention.
  GameVariant game_variant = GameVariant::kUnchanged;
  int private_state_kib = 0;  // Random bytes that a wrapped game adds to `save`, new in each tick.

  bool operator==(const SimulationSection&) const = default;
};

struct MatchSection {
  int count = 1;
  int player_count = 64;
  int tick_rate = 60;
  int failure_tolerance = 1;
  double start_spread_s = 0;
  double extra_tick_cost_us = 0;
  double extra_load_cost_ms = 0;
  int max_downlink_kbit_s = 0;
  bool generated_ids = false;
};

struct PlayersSection {
  double churn_per_minute = 0;
  double clock_drift_ppm = 100;
  double frame_rate = 144;
  double light_share = 0;
};

struct LinkSection {
  std::string name = "default";
  double share = 1;
  double rtt_low_ms = 100;
  double rtt_high_ms = 100;
  std::string trace_file;  // Absolute. Its content is in `options.trace`.
  LinkOptions options;     // `options.rtt_ms` is drawn per client.
  int path_count = 1;
  bool blocks_udp = false;
  double second_path_extra_rtt_ms = 0;
  bool paths_share_outages = false;
};

// The actions up to kClockJump have targets.
enum class FaultAction : std::uint8_t {
  kKill,
  kKillWipe,
  kKillStale,
  kPowerLoss,
  kPause,
  kIsolate,
  kIsolateFromCluster,
  kPartition,
  kPartitionPeers,
  kIsolateOutbound,
  kIsolateInbound,
  kIsolateFromClients,
  kIsolateFromStore,
  kDrain,
  kSlowDisk,
  kDiskFull,
  kCpuOverload,
  kCpuSteal,
  kSlowNetwork,
  kClockJump,
  kBlackout,
  kRebind,
  kClientRestart,
  kGameCrash,
  kGameKill,
  kGameHang,
  kEventStorm,
  kJoinStorm,
  kDeleteRecord,
  kDeleteAllKeys,
  kRestoreStore,
  kStoreFull,
  kEndMatch,
  kAbortMatch,
  kReadResult,
  kAcknowledgeResult,
};

// True if a player sends a command that makes the game fail.
constexpr bool is_game_fault(FaultAction action) {
  return action >= FaultAction::kGameCrash && action <= FaultAction::kGameHang;
}

enum class FaultTarget : std::uint8_t {
  kPrimary,
  kStandby,
  kWitness,
  kRandomNode,
  kRandomZone,
  kAllNodes,
  kStoreLeader,
  kStoreAll,
};

enum class FaultTrigger : std::uint8_t { kNone, kTakeover, kReconfiguration, kHandover };

[[nodiscard]] constexpr bool has_targets(FaultAction action) {
  return action <= FaultAction::kClockJump;
}
[[nodiscard]] constexpr bool needs_simulator(FaultAction action) {
  return action == FaultAction::kPowerLoss || action == FaultAction::kPartition ||
         action == FaultAction::kPartitionPeers || action == FaultAction::kIsolateFromStore ||
         action >= FaultAction::kDeleteRecord;
}
[[nodiscard]] constexpr bool is_store_target(FaultTarget target) {
  return target == FaultTarget::kStoreLeader || target == FaultTarget::kStoreAll;
}

enum class StoreMemberState : std::uint8_t { kRunning, kPaused, kKilled };

// Returns what `action` does to a store member, or nullopt if it does not apply to one. A member
// keeps its data directory, and to the rest of the cluster an isolated member is a paused one.
[[nodiscard]] constexpr std::optional<StoreMemberState> get_store_member_state(FaultAction action) {
  if (action <= FaultAction::kPowerLoss || action == FaultAction::kDrain) {
    return StoreMemberState::kKilled;
  }
  return action <= FaultAction::kIsolateInbound ? std::optional(StoreMemberState::kPaused)
                                                : std::nullopt;
}

// Returns the name that the file uses, such as "kill_wipe".
[[nodiscard]] std::string_view to_string(FaultAction action);

struct Fault {
  double at_s = 10;
  FaultAction action = FaultAction::kKill;
  std::vector<FaultTarget> targets{FaultTarget::kPrimary};
  double duration_s = 0;
  double repeat_every_s = 0;
  FaultTrigger on = FaultTrigger::kNone;
  double offset_ms = 0;
  double share = 1;
  int count = 1;
  double delay_ms = 0;
  double egress_kbit_s = 0;
};

// One entry of [expect].
struct Bound {
  std::string key;
  std::optional<double> min{};
  std::optional<double> max{};
};

struct Scenario {
  std::string name = "default";
  std::uint64_t seed = 1;
  double warmup_s = 3;
  double duration_s = 20;
  ClusterSection cluster;
  SimulationSection simulation;
  MatchSection match;
  // For the game: [world], match.relevance and match.relevance_radius_m, where the file sets them.
  ParameterValues parameters;
  PlayersSection players;
  std::vector<LinkSection> links{LinkSection{}};
  std::vector<Fault> faults;
  std::vector<Bound> bounds;
};

// True if a fault needs MatchSpec::allows_fault_injection, which a production node refuses.
[[nodiscard]] inline bool needs_match_fault_injection(const Scenario& scenario) {
  return std::ranges::any_of(scenario.faults, [](const Fault& fault) {
    return is_game_fault(fault.action) || fault.action == FaultAction::kEventStorm;
  });
}

// `overrides` have the form "dotted.key=value". `path` names the file in errors and anchors
// relative paths. An error names the file, the line, the key and the allowed values.
Result<Scenario> parse_scenario(std::string_view text, const std::filesystem::path& path,
                                std::span<const ParameterSpec> parameter_specs,
                                std::span<const std::string> overrides = {});
Result<Scenario> read_scenario_file(const std::filesystem::path& path,
                                    std::span<const ParameterSpec> parameter_specs,
                                    std::span<const std::string> overrides = {});

// Returns TOML that parse_scenario reads back as `scenario`. Omits keys that have their default.
[[nodiscard]] std::string format_scenario(const Scenario& scenario);

}  // namespace tickwire

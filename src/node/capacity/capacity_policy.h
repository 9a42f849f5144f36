// Decides a worker's snapshot rate, which requests it admits, and whether it hands a primary over.
// journal/capacity-policy.md has the measurements behind the rules.
#pragma once

#include <optional>

#include "node/capacity/cost_model.h"
#include "replication/handover_reason.h"

namespace tickwire {

// A load is a fraction of the worker's time. The snapshot rate falls to keep it at most kMaxLoad.
inline constexpr double kMaxLoad = 0.97;

struct Workload {
  Demand hosted;
  Demand takeovers;  // What the failure of one other machine would add.
};

struct CapacityInput {
  UnitCosts recent_costs;
  UnitCosts steady_costs;
  Workload current;
  Workload admitted;  // Adds the seats of new matches whose players have not joined yet.
  // The players of a burst of new matches are still joining, which raises even the steady costs.
  bool has_creation_burst = false;
  // The worker has recently refused new work, so it will probably be asked for more.
  bool expects_refusals = true;
  // It lowers the snapshot rate, but causes no refusal and no handover.
  double flood_load = 0;
  // For how long ticks have waited, at least, while the worker has had no idle time.
  Duration tick_backlog{};
  // From PeerDelay.
  Duration queue_delay{};
  bool is_congested = false;
  bool is_slow = false;
  // From earlier plans, so that neither value oscillates.
  bool was_highly_loaded = false;
  int max_rate_limit = kMaxSnapshotRateLimit;
};

// The load at kMinSnapshotRate that each kind of request may add. If the current workload
// exhausts any of these and the input has `expects_refusals`, the plan's rate is kMinSnapshotRate.
struct Headroom {
  double new_work = 0;     // A match's first primary, or a spectator.
  double new_standby = 0;  // A standby of a match whose primary has been admitted.
  double seat = 0;
  double replacement_standby = 0;
  double only_standby = 0;  // The standby of a match that has none, and so cannot advance.
};

struct CapacityPlan {
  int load_rate_limit = kMaxSnapshotRateLimit;      // The rate that the load allows.
  int snapshot_rate_limit = kMaxSnapshotRateLimit;  // Lower while the network has a queue.
  // The worker cannot keep its schedule, whatever its costs predict. It admits nothing.
  bool is_behind = false;
  // If set, the worker omits work that only shortens the event lag.
  bool is_highly_loaded = false;
  bool coalesces_events = false;
  Headroom headroom;
  double admitted_load = 0;  // The load at the full rate once all admitted seats are occupied.
  // The load that new matches can add at the full rate with no risk of lowering it.
  double spare_capacity = 0;
  std::optional<HandoverReason> handover_reason;  // Set if a primary should move elsewhere.
  double load = 0;  // The current load at the full rate, without one-time work.
  // What the recent costs add to the steady ones at the minimum rate, as on a shared host.
  double transient_load = 0;
  // The highest load, including its admitted empty seats, that a successor may have after a
  // kSlowMachine or kHighLoad handover.
  double max_successor_load = 0;
};

[[nodiscard]] CapacityPlan plan_capacity(const CapacityInput& input);

}  // namespace tickwire

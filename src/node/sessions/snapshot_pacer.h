// Decides in which ticks one client gets a snapshot, and against which baseline.
// journal/link-budget.md and journal/cellular-links.md have the measurements behind the rules.
#pragma once

#include <bitset>

#include "node/sessions/client_link.h"
#include "node/sessions/session_context.h"
#include "node/sessions/snapshot_chain.h"
#include "snapshot/history/tick_history.h"

namespace tickwire {

struct SnapshotPlan {
  std::optional<Tick> baseline;
  bool is_recovery = false;  // The baseline is missing or stale, so the snapshot is large.
  bool is_required = false;  // The minimum rate needs it, so no earlier snapshot may delay it.
  std::optional<Tick> acknowledged;  // Older than `baseline` if that is a snapshot in flight.
};

class SnapshotPacer {
 public:
  explicit SnapshotPacer(Tick join_tick) : join_tick_(join_tick) {}

  // Ignores a tick from before the session, when the seat's view was another player's.
  void set_baseline(std::optional<Tick> tick);
  [[nodiscard]] std::optional<Tick> get_baseline() const { return baseline_; }
  [[nodiscard]] bool has_had_baseline() const { return has_had_baseline_; }
  void forget_sent_tick();

  // Returns nullopt if the match's newest tick is to be skipped.
  std::optional<SnapshotPlan> plan_snapshot(const SessionContext& context,
                                            const TickHistory& history, ClientLink& link,
                                            TimePoint now);
  // Call when `link` has started to send the snapshot of `tick`.
  void record_send(Tick tick, const SnapshotPlan& plan, const ClientLink& link, TimePoint now);

 private:
  // Returns the acknowledged tick, or that of a snapshot in flight.
  std::optional<Tick> choose_baseline(const SessionContext& context, const ClientLink& link,
                                      TimePoint now);
  // Returns false if the worker's rate limit leaves no room for this tick.
  [[nodiscard]] bool is_within_limit(const SessionContext& context) const;
  // Returns true if skipping this tick would leave the last second with too few snapshots.
  bool is_below_min_rate(const SessionContext& context, const SnapshotPlan& plan,
                         const ClientLink& link, TimePoint now);

  bool has_had_baseline_ = false;
  bool was_recovery_ = false;  // The snapshot of `sent_tick_`.
  Tick join_tick_;
  std::optional<Tick> baseline_;
  std::optional<Tick> sent_tick_;
  // Bit N is set if tick `window_tick_ - N` counts towards the minimum rate.
  std::bitset<kMaxTickRate> window_;
  Tick window_tick_ = 0;
  SnapshotChain chain_;  // Only of a link that is prone to stalls.
};

}  // namespace tickwire

// Decides in which ticks one client gets a snapshot, and against which baseline.
#pragma once

#include "node/sessions/client_link.h"
#include "node/sessions/session_context.h"
#include "snapshot/tick_history.h"

namespace tickwire {

// The time without a report after which a client gets fewer snapshots. Shorter outages are common,
// and the first snapshot after one must not wait.
inline constexpr Duration kBackoffSilence = 200ms;

struct SnapshotPlan {
  std::optional<Tick> baseline;
  bool is_recovery = false;  // The baseline is missing or stale, so the snapshot is large.

  bool operator==(const SnapshotPlan&) const = default;
};

class SnapshotPacer {
 public:
  SnapshotPacer(PlayerIndex viewer, Tick join_tick) : viewer_(viewer), join_tick_(join_tick) {}

  // Ignores a tick from before the session, when the seat's view was another player's.
  void set_baseline(std::optional<Tick> tick);
  [[nodiscard]] std::optional<Tick> get_baseline() const { return baseline_; }
  [[nodiscard]] bool has_had_baseline() const { return has_had_baseline_; }
  void forget_sent_tick() { sent_tick_.reset(); }

  // Returns nullopt if the match's newest tick is to be skipped.
  std::optional<SnapshotPlan> plan_snapshot(const SessionContext& context,
                                            const TickHistory& history, ClientLink& link,
                                            TimePoint now);

 private:
  // Divides time into slots, and returns true if the current one has had no snapshot.
  [[nodiscard]] bool is_slot_unused(const SessionContext& context, int slots_per_second) const;

  PlayerIndex viewer_;
  bool has_had_baseline_ = false;
  Tick join_tick_;
  std::optional<Tick> baseline_;
  std::optional<Tick> sent_tick_;
  SnapshotPlan sent_plan_;
};

}  // namespace tickwire

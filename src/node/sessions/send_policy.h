// Decides what one client is sent in each tick. journal/send-policy.md, journal/link-budget.md and
// journal/cellular-links.md have the measurements behind the rules.
#pragma once

#include <bitset>
#include <memory>

#include "node/sessions/chain_interval.h"
#include "node/sessions/send_plan.h"
#include "node/sessions/session_context.h"
#include "node/sessions/snapshot_backlog.h"
#include "node/sessions/snapshot_chain.h"
#include "snapshot/history/tick_history.h"
#include "transport/server_message.h"

namespace tickwire {

class SendPolicy {
 public:
  // `context` must outlive the policy.
  SendPolicy(const SessionContext& context, Tick join_tick)
      : context_(context), join_tick_(join_tick) {}

  // Sets the client's acknowledged tick. Ignores a tick before `join_tick`, when the seat's view
  // was another player's.
  void set_baseline(std::optional<Tick> tick);
  void set_requested_depth(std::uint8_t depth) { requested_depth_ = depth; }
  [[nodiscard]] std::optional<Tick> get_baseline() const { return baseline_; }
  [[nodiscard]] bool has_had_baseline() const { return has_had_baseline_; }
  void reset_sent_tick();
  void prefetch_baseline() const { prefetch_object(baseline_); }
  void prefetch_chain() const { chain_.prefetch_entries(); }
  // Null except on a marginal link, during a long transfer, and until the client has caught up.
  [[nodiscard]] SnapshotBacklog* get_backlog() { return backlog_.get(); }

  // Plans the match's newest tick. `scheduled_tick` is from SessionContext. `oldest_event_tick` is
  // that of the client's oldest unacknowledged event.
  SendPlan plan_tick(const TickHistory& history, const LinkState& link, Tick scheduled_tick,
                     std::optional<Tick> oldest_event_tick);
  // Plans the events that were saved after their tick's datagram had left.
  [[nodiscard]] static EventPlan plan_late_events(const LinkState& link);
  // Plans the remaining events of a session that has ended.
  [[nodiscard]] static EventPlan plan_final_events(const LinkState& link);

  // Call for each snapshot that the link has started to send, and for all else that it sends
  // apart from event blocks.
  void record_snapshot(Tick tick, const SnapshotPlan& plan, const SentSnapshot& sent);
  void record_message(std::size_t byte_count);

  [[nodiscard]] LinkStatus get_link_status(const LinkState& link) const;

 private:
  // A baseline is stale if it is this much older than the round trip explains.
  static constexpr Duration kStaleBaselineMargin = 400ms;
  // What jitter and the waits for the next input and tick usually add to the age of a baseline.
  static constexpr Duration kAcknowledgementDelay = 50ms;

  // Forgets the snapshots in flight and their bytes, so that they do not delay the next one.
  void reset_pacing();
  void plan_snapshot(const TickHistory& history, const LinkState& link, Tick scheduled_tick,
                     SendPlan& plan);
  // Requires that the snapshot of `plan` is decided.
  void plan_events(const LinkState& link, std::optional<Tick> oldest_event_tick, SendPlan& plan);
  // Starts, continues or ends the backlog. Returns false if there is none.
  bool plan_backlog(const TickHistory& history, const LinkState& link, SendPlan& plan);
  // True if the link loses datagrams, and has no room to send a change more than once.
  [[nodiscard]] bool is_link_marginal(const LinkState& link) const;
  // Returns the snapshot to send if the allowance permits it.
  [[nodiscard]] SnapshotPlan choose_preferred_snapshot(const TickHistory& history,
                                                       const LinkState& link) const;
  [[nodiscard]] std::optional<Tick> choose_variable_link_baseline(const LinkState& link) const;
  [[nodiscard]] static double get_parity_loss_rate(const LinkState& link, SnapshotKind kind);
  [[nodiscard]] Redundancy choose_redundancy(const LinkState& link, const SnapshotPlan& plan,
                                             double allowance) const;
  // For a link that has lacked room since the baseline, and so skips ticks.
  [[nodiscard]] Redundancy choose_full_link_redundancy(const LinkState& link,
                                                       const SnapshotPlan& plan,
                                                       double allowance) const;
  [[nodiscard]] bool needs_duplicate(const LinkState& link, const SnapshotPlan& plan,
                                     double allowance) const;
  // Returns the bytes per tick that the snapshots may take.
  [[nodiscard]] double get_allowance(const LinkState& link, bool is_recovery) const;
  // True if the match's cap is below the link's rate.
  [[nodiscard]] bool is_capped(const LinkState& link) const;
  // True if no snapshot is in flight, and the cap has withheld the next one for kMaxSnapshotGap.
  [[nodiscard]] bool is_idle_for_cap(const LinkState& link) const;
  // Returns the deficit, in bytes, above which chained snapshots are skipped too.
  [[nodiscard]] double get_max_deficit() const;
  // True until the client acknowledges the newest recovery snapshot, or a later one.
  [[nodiscard]] bool is_recovering() const { return recovery_tick_ > baseline_; }
  // Returns false if the worker's rate limit or `link.flow` requires skipping this tick.
  [[nodiscard]] bool is_snapshot_due(const LinkState& link) const;
  [[nodiscard]] bool is_recovery_early(const LinkState& link, const SnapshotPlan& plan) const;
  // True if a recovery snapshot is in flight that takes long at `rate`.
  [[nodiscard]] bool is_recovery_slow(double rate) const;
  // Returns true if skipping this tick would leave the last second with too few snapshots, and the
  // link can carry enough of `byte_count` bytes each.
  bool is_below_min_rate(const LinkState& link, double byte_count, bool is_recovery);
  [[nodiscard]] bool can_carry_min_rate(const LinkState& link, double byte_count,
                                        bool is_recovery) const;

  const SessionContext& context_;
  bool has_had_baseline_ = false;
  std::uint8_t requested_depth_ = 0;
  Tick join_tick_;
  std::optional<Tick> baseline_;
  std::optional<Tick> sent_tick_;
  std::optional<Tick> recovery_tick_;  // Of the newest recovery snapshot.
  PacketNumber recovery_end_ = 0;      // The number of its last shard.
  // What the schedule had reached when `planned_tick_` and `sent_tick_` were planned.
  Tick scheduled_tick_ = 0;
  Tick sent_scheduled_tick_ = 0;
  // Bit N is set if tick `scheduled_tick_ - N` counts towards the minimum rate.
  std::bitset<kMaxTickRate> window_;
  // Bit N is set if the chunk N before the newest left in a snapshot that was not chained.
  std::uint64_t attempts_ = 0;
  bool was_limit_minimal_ = false;  // The rate limit was kMinSnapshotRate at `planned_tick_`.
  Tick planned_tick_ = 0;
  Tick transfer_tick_ = 0;          // Of the last snapshot that the link has started to send.
  Tick limited_tick_ = 0;           // When the link last had no room for the preferred snapshot.
  std::size_t max_shard_size_ = 0;  // Of the link at `planned_tick_`.
  Tick shrink_tick_ = 0;            // When that last fell.
  Tick full_tail_tick_ = 0;         // When the old events were last repeated.
  // In bytes, as sent.
  double deficit_ = 0;  // The excess over the accumulated allowance.
  double recovery_bytes_ = 0;
  double acknowledged_bytes_ = 0;   // Of the newest snapshot against the acknowledged view.
  double mean_snapshot_bytes_ = 0;  // Of all but recovery snapshots.
  SnapshotSizes sizes_;
  SnapshotChain chain_;
  std::unique_ptr<SnapshotBacklog> backlog_;
};

}  // namespace tickwire

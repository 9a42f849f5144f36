// Gathers a primary's observations for the move planner, and carries out the planned handover.
#pragma once

#include "replication/move_planner.h"
#include "replication/stagger.h"
#include "replication/stream_set.h"

namespace tickwire::replication {

// The old primary stays as a standby, so the match keeps its redundancy; the successor replaces it
// if it is still leaving or unfit.
class Handover {
 public:
  // `previous` is the record before this primary's.
  Handover(ReplicaState& state, StreamSet& streams, const MatchConfig& previous, TimePoint now);

  void update(TimePoint now);
  void set_request(const HandoverRequest& request) { request_ = request; }
  // See Replica::request_crash_handover.
  void record_crashes(std::vector<GameCrash> crashes);
  [[nodiscard]] std::vector<Successor> list_successors(TimePoint now) const;

  // True while this primary must not tick: it waits for its successor, or for the proposal.
  [[nodiscard]] bool is_active() const;
  [[nodiscard]] bool is_awaiting(const ReplicationStream& stream) const {
    return stream.get_id() == successor_id_;
  }
  // True if the standbys should not wait for the handover any longer.
  [[nodiscard]] bool needs_takeover() const { return needs_takeover_; }

 private:
  [[nodiscard]] StandbyObservation observe_standby(const ReplicationStream& stream,
                                                   TimePoint now) const;
  OutcomeObservation observe_outcome(std::span<const StandbyObservation> standbys, TimePoint now);
  std::optional<HandoverReason> poll_fault(TimePoint now);
  MovePlan update_plan(TimePoint now);
  [[nodiscard]] bool is_optional() const { return reason_ == HandoverReason::kHighLoad; }
  [[nodiscard]] bool has_game_crashed() const { return crash_tick_ == state_.log.get_last_tick(); }
  [[nodiscard]] bool has_standby_restored_first() const;
  [[nodiscard]] bool poll_quorum(TimePoint now);
  [[nodiscard]] bool has_live_replica_quorum() const;
  [[nodiscard]] bool poll_short_stall(const ReplicationStream& successor, TimePoint now);
  void start(HandoverReason reason, ReplicaId successor_id, TimePoint now);
  void propose_when_caught_up(TimePoint now);

  ReplicaState& state_;
  StreamSet& streams_;
  Tick inherited_tick_;  // The last one that this primary did not run itself.
  ReplicaId predecessor_id_;
  TimePoint promotion_time_;
  Stagger leave_stagger_{0ms, 300ms};
  TimePoint probe_grace_end_ = TimePoint::min();
  TimePoint move_cooldown_end_ = TimePoint::min();  // See OutcomeObservation::has_just_moved.
  Tick timed_tick_ = 0;  // The unreplicated tick whose release is timed, or 0.
  TimePoint timed_tick_time_;
  Duration release_delay_{};  // Of the previous timed tick.
  TimePoint reason_since_ = kNever;
  TimePoint takeover_allowed_since_ = kNever;
  bool needs_takeover_ = false;
  TimePoint start_time_;  // This and the next two are set at the start of a handover.
  HandoverReason reason_{};
  bool is_deferrable_ = false;
  TimePoint next_measurement_time_ = TimePoint::min();  // Of the voters' round trip.
  Tick updated_tick_ = 0;                               // The last tick at the previous update.
  ReplicaId successor_id_ = 0;                          // Set while the successor catches up.
  HandoverRequest request_{.deadline = TimePoint::min()};
  std::optional<Tick> crash_tick_;
  std::vector<GameCrash> crashes_;
  TimePoint timeout_time_;
  TimePoint next_attempt_time_ = TimePoint::min();
};

}  // namespace tickwire::replication

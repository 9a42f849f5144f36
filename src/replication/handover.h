// How a primary that is leaving, unfit or asked to makes a standby its successor.
#pragma once

#include "replication/follower_set.h"
#include "replication/stagger.h"

namespace tickwire::replication {

// The old primary stays as a standby, so the match keeps its redundancy; the successor replaces it
// if it is still leaving or unfit.
class Handover {
 public:
  Handover(ReplicaState& state, FollowerSet& followers)
      : state_(state), followers_(followers), inherited_tick_(state.log.get_last_tick()) {}

  void update(TimePoint now);
  void set_request(const HandoverRequest& request) { request_ = request; }
  // See Replica::request_crash_handover.
  void record_crashes(std::vector<GameCrash> crashes);
  [[nodiscard]] std::vector<Successor> list_successors(TimePoint now) const;

  // True while this primary must not tick: it waits for its successor, or for the proposal.
  [[nodiscard]] bool is_active() const;
  [[nodiscard]] bool is_awaiting(const Follower& follower) const {
    return follower.get_id() == successor_id_;
  }

 private:
  // Returns why this primary should hand over, if it should.
  std::optional<HandoverReason> update_reason(TimePoint now);
  [[nodiscard]] bool is_eligible(const Follower& follower, TimePoint now) const;
  Follower* select_successor(TimePoint now);
  [[nodiscard]] bool is_optional() const {
    return is_requested_ && request_.reason == HandoverReason::kHighLoad;
  }
  [[nodiscard]] bool has_game_crashed() const { return crash_tick_ == state_.log.get_last_tick(); }
  [[nodiscard]] bool is_deferrable(HandoverReason reason, TimePoint now) const;
  [[nodiscard]] bool poll_quorum(TimePoint now);
  [[nodiscard]] bool has_live_replica_quorum() const;
  [[nodiscard]] bool poll_short_stall(const Follower& successor, TimePoint now);
  void start(HandoverReason reason, TimePoint now);
  void propose_when_caught_up(TimePoint now);

  ReplicaState& state_;
  FollowerSet& followers_;
  Tick inherited_tick_;  // The last one that this primary did not run itself.
  Stagger leave_stagger_{0ms, 300ms};
  TimePoint first_tick_time_;  // Of this primary.
  TimePoint catch_up_time_;    // When it had released the missed ticks, or had tried for kMaxLag.
  bool has_caught_up_ = false;
  // An urgent handover waits for an earlier proposal, whose messages the frames may displace.
  bool awaits_decision_ = false;
  std::optional<TimePoint> probed_since_;
  TimePoint reason_since_ = kNever;
  TimePoint start_time_;  // This and the next three are set at the start of a handover.
  HandoverReason reason_{};
  bool is_deferrable_ = false;
  bool is_urgent_ = false;
  TimePoint next_measurement_time_ = TimePoint::min();  // Of the voters' round trip.
  Tick updated_tick_ = 0;                               // The last tick at the previous update.
  ReplicaId successor_id_ = 0;                          // Set while the successor catches up.
  HandoverRequest request_{.deadline = TimePoint::min()};
  bool is_requested_ = false;  // `request_` is the only reason for the handover.
  std::optional<Tick> crash_tick_;
  std::vector<GameCrash> crashes_;
  TimePoint timeout_time_;
  TimePoint next_attempt_time_ = TimePoint::min();
};

}  // namespace tickwire::replication
